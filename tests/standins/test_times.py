"""A reply's schema says where it has a date and time, so a stand-in's reply fits the type."""

from dataclasses import dataclass
from datetime import datetime, time
from typing import NamedTuple, TypedDict

import msgspec
import pytest

from stoker.standins.samples import sample_json
from stoker.workflow.chats import _response_format
from stoker.workflow.encoding.codecs import reader_for


class Span(NamedTuple):
    label: str
    start: time


class Log(TypedDict):
    at: datetime | None


@dataclass
class Visit:
    spans: list[Span]
    log: Log
    then: "Visit | None"


class Call(msgspec.Struct, tag=True, rename="camel"):
    made_at: datetime


class Note(msgspec.Struct, tag=True, rename="camel"):
    made_at: str


@pytest.mark.parametrize("kind", [datetime, time, tuple[str, datetime], Visit, list[Call | Note]])
def test_a_stand_ins_reply_fits_a_type_with_a_time(kind):
    codec = reader_for(kind, "the reply")
    msgspec.json.decode(sample_json(_response_format(codec, True)), type=kind)
    assert _response_format(codec, False)["json_schema"]["schema"] == codec.schema()


def test_text_of_the_same_name_stays_text():
    schema = _response_format(reader_for(Call | Note, "the reply"), True)["json_schema"]["schema"]
    assert schema["$defs"]["Note"]["properties"]["madeAt"] == {"type": "string"}
