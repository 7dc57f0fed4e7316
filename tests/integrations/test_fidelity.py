"""Inside Stoker a framework does what it does outside, or Stoker refuses and says why."""

import builtins
import copy
import errno
from typing import Annotated

import agents
import httpx2
import pydantic_ai
import pytest
from langchain.agents import create_agent
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import InjectedToolCallId, ToolException
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.prebuilt import InjectedState, ToolRuntime
from langgraph.store.memory import InMemoryStore
from langgraph.types import CachePolicy, Command, RetryPolicy, interrupt
from pydantic import Field, TypeAdapter
from pydantic_ai.models.fallback import FallbackModel

import stoker
from stoker.testing import tool_call
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.failures import also_original, call_failed, describe
from stoker.workflow.rules import following
from tests.integrations.app import FRAMEWORKS, Graph, Page, Pydantic, Sdk, Verdict, app, look_up
from tests.integrations.test_features import State
from tests.integrations.test_frameworks import calls, restarting

THREAD = {"configurable": {"thread_id": "1"}}


def side_by_side(*nodes, **options):
    graph = StateGraph(State)
    for number, node in enumerate(nodes):
        graph.add_node(str(number), node, **options).add_edge(START, str(number))
    return graph


def failing(error):
    def fail(topic):
        raise error

    return {"look_up": fail}


def test_a_field_as_a_default_is_refused_but_older_sessions_replay():
    @stoker.App("one").tool
    def refund(amount: int = Field(le=100)) -> None: ...

    for use in lambda: Sdk.integration.tool(refund), lambda: refund.signature.encode((500,), {}):
        with pytest.raises(stoker.ConfigError, match="amount: Annotated"):
            use()
    with following(3):
        assert refund.signature.encode((500,), {}) == b'{"amount":500}'


@pytest.mark.parametrize(
    ("kind", "hint"),
    [
        (Graph, Annotated[str, InjectedState("user")]),
        (Graph, Annotated[str, InjectedToolCallId] | None),
        (Graph, RunnableConfig),
        (Graph, ToolRuntime),
        (Sdk, agents.RunContextWrapper[str]),
        (Pydantic, pydantic_ai.RunContext[str]),
    ],
)
def test_an_injected_argument_is_never_left_to_the_model(kind, hint):
    def balance(user: hint) -> None: ...

    with pytest.raises(stoker.ConfigError, match="cannot fill in `user`"):
        kind.integration.tool(stoker.App("one").tool(balance))


@pytest.mark.parametrize("kind", FRAMEWORKS)
def test_a_result_is_shown_to_the_model_as_that_of_the_framework_s_own_tool(play, kind):
    def own(topic: str) -> Page:
        """Read."""
        return Page(topic)

    async def main():
        return await kind(kind.model, [kind.look_up, kind.own_tool(own)]).ask("?")

    script = [tool_call("look_up", topic="a"), tool_call("own", topic="a"), "done"]
    _, ours, theirs = play(kind, main, script).requests
    assert ours.text == theirs.text


def test_a_result_that_ends_the_run_keeps_its_type(play):
    async def main():
        agent = Sdk(Sdk.model, [Sdk.look_up], Page).agent
        agent.tool_use_behavior = "stop_on_first_tool"
        return (await agents.Runner.run(agent, "?")).final_output == Page("a")

    assert play(Sdk, main, [tool_call("look_up", topic="a")]).result is True


class Declined(Exception):
    pass


class Expired(Declined, TimeoutError):
    def __new__(cls, *, year):
        return super().__new__(cls)

    def __init__(self, *, year):
        self.year = year


@pytest.mark.parametrize(
    ("error", "policy", "calls"),
    [
        (ValueError(), {}, 1),
        (type("Declined", (ValueError,), {})(), {}, 1),
        (ConnectionResetError(), {}, 3),
        (Declined(), {}, 3),
        (Expired(year=2020), {"retry_on": Declined}, 3),
        (type("Declined", (Exception,), {"__module__": "other"})(), {"retry_on": Declined}, 1),
        (KeyError(), {"retry_on": LookupError}, 3),
        (ValueError(), {"retry_on": stoker.CallFailed}, 3),
    ],
)
def test_a_retry_policy_judges_what_the_tool_raised(play, error, policy, calls):
    async def node(state):
        await look_up("a")

    async def main():
        await side_by_side(node, retry_policy=RetryPolicy(**policy)).compile().ainvoke({})

    session = play(Graph, main, tools=failing(error))
    assert (session.state, len(session.calls)) == ("failed", calls)


@pytest.mark.parametrize("way", ["directly", "as an argument", "through a child"])
def test_a_tool_s_own_exception_class_is_caught(rehearse, way):
    own = stoker.App("one")

    @own.tool
    def charge() -> str:
        raise Expired(year=[2020])

    @own.tool
    def file(receipt: str) -> str:
        return receipt

    @own.agent
    async def child() -> str:
        return await charge()

    ways = {"directly": charge, "as an argument": lambda: file(charge()), "through a child": child}

    @own.agent
    @Graph.integration.durable
    async def main() -> str:
        try:
            return await ways[way]()
        except Declined as error:
            with pytest.raises(AttributeError, match="Expired, but not its `year`"):
                _ = error.year
            return error.kind

    assert rehearse(own, main).result == "Expired"


def test_a_tool_exception_is_not_taken_for_the_result(play):
    async def main():
        with pytest.raises(ToolException, match="declined"):
            await Graph.integration.tool(look_up).ainvoke({"topic": "a"})
        return "raised"

    assert play(Graph, main, tools=failing(ToolException("declined"))).result == "raised"


class ApiError(Exception):
    status, code, key, body = 500, "unknown", None, None


def api_error(**attributes):
    vars(error := ApiError("rate_limit: slow down")).update(attributes)
    return error


@pytest.mark.parametrize(
    ("error", "kept", "lost"),
    [
        (OSError(errno.ENOSPC, "full", "/a"), ["errno", "strerror", "filename", "filename2"], []),
        (SyntaxError("bad", ("a.py", 3, 1, "secret")), ["msg", "lineno", "filename"], []),
        (api_error(status=429, code="rate_limit", after=1.5), ["status", "code", "after"], []),
        (api_error(key="secret", body={"a": "secret"}, kind=1), ["status"], ["key", "body"]),
        (api_error(status=float("nan"), code=10**30), [], ["status", "code"]),
    ],
)
def test_an_error_s_attribute_is_kept_or_says_that_it_is_lost(play, error, kept, lost):
    async def main():
        try:
            await look_up("a")
        except type(error) as caught:
            for name in lost:
                with pytest.raises(AttributeError, match=f"but not its `{name}`"):
                    getattr(caught, name)
            assert describe(caught).attributes == describe(error).attributes
            return [caught.kind, *(getattr(copy.copy(caught), name) for name in kept)]

    expected = [type(error).__name__, *(getattr(error, name) for name in kept)]
    assert play(Graph, main, tools=failing(error)).result == expected
    assert "secret" not in repr(describe(error).attributes)


def test_every_built_in_error_can_join_a_failure():
    for name, kind in vars(builtins).items():
        if name.endswith("Error") and name == kind.__name__:
            failure = describe(kind.__new__(kind))
            error = copy.deepcopy(also_original(call_failed("tool", failure)))
            assert isinstance(error, kind) and str(error).startswith(f"tool failed: {name}: ")
            assert describe(error).classes == failure.classes


def test_a_class_that_allows_no_subclass_is_known_by_its_bases():
    with pytest.raises(ValueError, match="integer") as raised:
        TypeAdapter(int).validate_python("one")
    assert isinstance(also_original(call_failed("tool", describe(raised.value))), ValueError)


def test_a_plain_agent_s_failures_have_no_other_class(rehearse):
    async def main() -> bool:
        try:
            await look_up("fail")
        except stoker.CallFailed as error:
            return type(error) is stoker.CallFailed

    own = stoker.App("plain")
    own.routines = app.routines
    assert rehearse(own, own.agent(main)).result


def test_pydantic_ai_falls_back_and_lets_a_tool_ask_for_a_retry(play):
    async def main():
        model = FallbackModel(Pydantic.model, Pydantic.model)
        return await Pydantic(model, [Pydantic.look_up]).ask("?")

    script = [stoker.BadRequest("down"), tool_call("look_up", topic="a"), "done"]
    session = play(Pydantic, main, script, tools=failing(pydantic_ai.ModelRetry("in full")))
    assert session.result == "done" and "in full" in session.requests[-1].text


def test_pydantic_ai_asks_again_after_a_reply_that_does_not_fit(play):
    async def main():
        return (await Pydantic(Pydantic.model, (), pydantic_ai.NativeOutput(Verdict)).ask("?")).good

    assert play(Pydantic, main, ["prose", {"good": True}]).result is True


def test_langchain_s_text_can_be_emitted_passed_and_returned(play):
    async def main() -> str:
        text = (await Graph.model.ainvoke("?")).text
        stoker.emit([text, (await look_up(text)).topic])
        return text

    session = play(Graph, main, ["a"])
    assert (session.result, session.events) == ("a", [["a", "a"]])


def test_a_subclass_of_str_is_refused_if_it_has_state_or_its_session_is_older():
    text = type("Marked", (str,), {})("a")
    with following(3), pytest.raises(stoker.BadRequest):
        codec_for(str).encode(text, "it")
    text.source = "b"
    with pytest.raises(stoker.BadRequest):
        codec_for(str).encode(text, "it")


@pytest.mark.parametrize(("method", "sent"), [("json_schema",) * 2, ("json_mode", "json_object")])
def test_structured_output_uses_the_method_that_was_asked_for(play, method, sent):
    async def main():
        model = Graph.model.with_structured_output(Verdict, method=method, include_raw=True)
        whole, cut = await model.ainvoke("?"), await model.ainvoke("?")
        return [whole["parsed"].good, cut["parsed"], bool(cut["parsing_error"])]

    session = play(Graph, main, [{"good": True}, '{"good": true'])
    options = session.requests[0].options
    assert session.result == [True, None, True]
    assert options["response_format"]["type"] == sent and "tools" not in options


@pytest.mark.parametrize("words", ["", "Here it is:\n"])
def test_json_in_a_block_of_markdown_is_read_unless_it_is_cut(play, words):
    async def main():
        model = Graph.model.with_structured_output(method="json_mode", include_raw=True)
        return [(await model.ainvoke("?"))["parsed"] for _ in range(3)]

    script = [words + '```json\n{"n": 1}\n```', words + '```json\n{"n": 1', '{"n": "```2```"}']
    assert play(Graph, main, script).result == [{"n": 1}, None, {"n": "```2```"}]


def test_langchain_s_extra_body_is_sent_as_fields_and_its_headers_are_not(play):
    async def main():
        await Graph.model.bind(extra_body={"top_k": 3}, extra_headers={"a": "b"}).ainvoke("?")

    assert play(Graph, main, ["done"]).requests[0].options == {"top_k": 3}


def test_a_class_can_be_bound_as_the_response_format(play):
    async def main():
        reply = await Graph.model.bind(response_format=Verdict).ainvoke("?")
        return reply.additional_kwargs["parsed"].good

    session = play(Graph, main, [{"good": True}])
    shape = session.requests[0].options["response_format"]["json_schema"]
    assert session.result is True and "good" in shape["schema"]["properties"]


@pytest.mark.parametrize("seconds", [30, None])
def test_a_frameworks_timeout_may_be_that_of_an_http_client(play, seconds):
    async def main():
        settings = {"timeout": httpx2.Timeout(seconds, connect=5)}
        return (await pydantic_ai.Agent(Pydantic.model).run("?", model_settings=settings)).output

    assert play(Pydantic, main, ["done"]).result == "done"


def test_astream_events_has_each_reply_once(play):
    async def main():
        events = Graph(Graph.model, [Graph.look_up]).agent.astream_events({"messages": ["?"]})
        return [e["data"]["chunk"].text async for e in events if "model_stream" in e["event"]]

    assert play(Graph, main, [tool_call("look_up", topic="a"), "done"]).result == ["", "done"]


def cached(cache):
    return side_by_side(lambda state: {}, cache_policy=CachePolicy()).compile(cache=cache)


MEMORIES = {
    "SQLiteSession": (
        lambda: agents.SQLiteSession("1"),
        lambda memory: agents.Runner.run(agents.Agent("a", model=Sdk.model), "?", session=memory),
    ),
    "InMemorySaver": (
        InMemorySaver,
        lambda m: create_agent(Graph.model, checkpointer=m).ainvoke({"messages": ["?"]}, THREAD),
    ),
    "InMemoryStore": (InMemoryStore, lambda memory: memory.aput(("a",), "b", {})),
    "InMemoryCache": (InMemoryCache, lambda memory: cached(memory).ainvoke({})),
}


@pytest.mark.parametrize("name", MEMORIES)
def test_a_memory_works_only_in_the_agent_that_made_it(play, name):
    make, use = MEMORIES[name]

    async def main():
        memory = shared or make()
        await use(memory)
        await use(memory)

    shared, kind = None, Sdk if name == "SQLiteSession" else Graph
    session = play(kind, main, ["one", "two"])
    assert session.result is None and [len(r.messages) for r in session.requests] in ([], [1, 3])
    shared = make()
    with pytest.raises(Exception, match=f"did not make the {name}"):
        play(kind, main)


def test_the_ids_of_interrupts_and_subgraphs_replay(play):
    def confirm(state):
        return {"notes": [interrupt("sure?")]}

    async def main():
        nested = side_by_side(side_by_side(lambda state: {}).compile()).compile()
        stoker.emit([names async for names, _ in nested.astream({}, subgraphs=True)])
        graph = side_by_side(confirm, confirm).compile(InMemorySaver())
        stoker.emit([each.id for each in (await graph.ainvoke({}, THREAD))["__interrupt__"]])
        return (await graph.ainvoke(Command(resume=await stoker.receive(dict)), THREAD))["notes"]

    session = play(Graph, main)
    session.send(dict(zip(session.events[1], "ab", strict=True)))
    assert sorted(session.result) == ["a", "b"]


def test_handle_tool_error_covers_the_tool_s_own_exception(play):
    async def main():
        tool = Graph.integration.tool(look_up, handle_tool_error=True)
        return await Graph(Graph.model, [tool]).ask("?")

    script = [tool_call("look_up", topic="a"), "done"]
    session = play(Graph, main, script, tools=failing(ToolException("no such page")))
    assert session.requests[-1].text == "no such page"


def test_the_model_is_told_of_defaults_and_descriptions():
    @stoker.App("one").tool
    def refund(why: Annotated[str, "The reason"] = "none") -> None: ...

    before = copy.deepcopy(refund.schema())
    told = Sdk.integration.tool(refund).params_json_schema["properties"]["why"]
    assert told == {"type": "string", "description": "The reason", "default": "none"}
    assert refund.schema() == before


@pytest.mark.parametrize("topics", ["", "a", "ab"])
def test_a_graph_keeps_a_malformed_or_empty_reply_through_a_restart(play, topics):
    reply = (calls(*topics) if topics else {"role": "assistant"}) | {"content": ""}
    reply["reasoning_content"] = "hm"
    for call in reply.get("tool_calls", [])[:1]:
        call["function"]["arguments"] = '{"topic":'
    session = play(Graph, restarting(Graph), [reply, "second", "third", "fourth"])
    session.send("one")
    session.send("two")
    assert session.requests[-1].messages[2] == reply
