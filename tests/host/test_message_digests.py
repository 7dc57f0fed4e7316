from stoker.host.storage import packing
from stoker.host.storage.history import History, message_digest
from stoker.host.storage.records import Opened, Posted


def test_only_the_whitespace_between_tokens_is_ignored():
    assert message_digest(b' {"a" :\n[1,\t"b c"]}\r') == message_digest(b'{"a":[1,"b c"]}')
    assert message_digest(b'"b c"') != message_digest(b'"bc"')
    assert message_digest(b"[1, 2]") != message_digest(b"[2, 1]")


def test_a_body_that_cannot_be_parsed_has_a_digest_too():
    deep = b"[ " * 30_000
    assert len({message_digest(body) for body in (b"no json", b"nor this", deep)}) == 3


def test_digests_are_stored_with_the_history():
    opened = Opened("s~1", "", "agent", b"{}", "1", 1, 0.0)
    history = History.begin(opened)
    history.apply(Posted("a", b"[1, 2]"))
    history.apply(Posted("b", b"3", digest=7))
    stored = packing.unpack(packing.pack(history), History)
    assert stored.message_ids == {"a": message_digest(b"[1,2]"), "b": 7}


def test_a_digest_is_of_the_value_and_tells_apart_what_python_calls_equal():
    assert message_digest(rb'{"b":"\u0061","a":1}') == message_digest(b'{"a":1,"b":"a"}')
    close = [
        b"1",
        b"true",
        b"1.0",
        b"1.00000000000000000001",
        b'"1"',
        b"1e999",
        b"1e99999999999999999999",
    ]
    assert len(set(map(message_digest, close))) == len(close)
