from io import BytesIO

import click
import pytest

from stoker.cli.sessions import _parse_arguments
from stoker.workflow.encoding.clients import write_arguments


def test_a_files_numbers_are_sent_as_they_are_written():
    text = b'{"amounts":[12345678901234567.89,1.000000000000000001,1.10]}'
    assert write_arguments(_parse_arguments((), BytesIO(text))) == text


def test_an_argument_overrides_the_file_but_not_another_argument():
    assert _parse_arguments(("v=b",), BytesIO(b'{"v":"a"}')) == {"v": "b"}
    with pytest.raises(click.UsageError, match="`v` is given twice"):
        _parse_arguments(("v=a", "v:=1"), None)
