from io import BytesIO

import click
import pytest
from click.testing import CliRunner

from stoker.cli.main import main
from stoker.cli.sessions import _parse_arguments
from stoker.workflow.encoding.clients import write_arguments


def test_a_files_numbers_are_sent_as_they_are_written():
    text = b'{"amounts":[12345678901234567.89,1.000000000000000001,1.10]}'
    assert write_arguments(_parse_arguments((), BytesIO(text))) == text


def test_an_argument_overrides_the_file_but_not_another_argument():
    assert _parse_arguments(("v=b",), BytesIO(b'{"v":"a"}')) == {"v": "b"}
    with pytest.raises(click.UsageError, match="`v` is given twice"):
        _parse_arguments(("v=a", "v:=1"), None)


@pytest.mark.parametrize("words", [["drain"], ["forget"], ["usage", "--since"]])
def test_an_argument_that_is_not_utf_8_is_named(words):
    ended = CliRunner().invoke(
        main, [*words, "caf\udce9"], env={"STOKER_URL": "http://127.0.0.1:1"}
    )
    assert ended.exit_code == 2 and r"b'caf\xe9' is not UTF-8" in ended.output


def test_a_backup_does_not_replace_the_clusters_file(tmp_path):
    (config := tmp_path / "cluster.toml").touch()
    ended = CliRunner().invoke(main, ["backup", str(config), f"{tmp_path}/./cluster.toml"])
    assert "is the cluster's own file" in ended.output
