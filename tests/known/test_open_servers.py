"""Bugs about model servers that are still open."""

from datetime import datetime

import msgspec
import pytest

from stoker.standins.samples import sample_json


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("the schema of a datetime says only that it is text")
def test_a_stand_ins_reply_fits_a_datetime():
    wanted = {"type": "json_schema", "json_schema": {"schema": msgspec.json.schema(datetime)}}
    assert sample_json(wanted)[1:5].isdigit()
