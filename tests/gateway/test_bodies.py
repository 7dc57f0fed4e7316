import json
from contextlib import suppress

from hypothesis import given, settings
from hypothesis import strategies as st

from stoker.api.checks import check_name
from stoker.errors import StokerError
from stoker.gateway.bodies import read_request
from stoker.gateway.ids import ClientIdentity, session_id

VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(st.characters()),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=3),
    max_leaves=6,
)
ROLES = st.sampled_from(["user", "assistant"]) | VALUES
BODIES = st.fixed_dictionaries(
    {
        "model": st.just("coder") | VALUES,
        "messages": st.lists(st.fixed_dictionaries({"role": ROLES, "content": VALUES}), max_size=4),
    },
    optional=dict.fromkeys(["stream", "stream_options", "n", "tools", "seed"], VALUES),
)


@settings(deadline=None)
@given(BODIES.map(lambda body: json.dumps(body).encode()) | st.binary())
def test_any_body_is_read_or_refused(body):
    with suppress(StokerError):
        chat = read_request(body, keyed=True)
        assert list(map(json.loads, chat.messages)) == json.loads(body)["messages"]


@settings(deadline=None)
@given(st.integers(0, 140), st.binary(max_size=3), st.booleans())
def test_a_damaged_chat_is_refused_or_is_still_text(at, damage, keyed):
    chat = [{"role": role, "content": ["é"]} for role in ("user", "assistant", "user")]
    body = json.dumps({"messages": chat, "model": "m"}, ensure_ascii=False).encode()
    with suppress(StokerError):
        chat = read_request(body[:at] + damage + body[at:], keyed=keyed, shared=True)
        for line in map(bytes.decode, chat.messages):
            assert json.loads(line)["role"]


NAMES = st.text("ab:/ é", min_size=1, max_size=4) | st.just("a" * 200)


@given(st.lists(st.tuples(st.sampled_from(["a", "a:b", "a b", "a/b"]), NAMES, st.booleans())))
def test_no_two_callers_share_a_session(callers):
    identities = {
        ClientIdentity(t, "" if key else n, "", n if key else "") for t, n, key in callers
    }
    assert len({check_name("session", session_id(who)) for who in identities}) == len(identities)
