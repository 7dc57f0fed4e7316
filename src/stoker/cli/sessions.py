"""The commands that start, inspect and steer sessions."""

from __future__ import annotations

import codecs
import secrets
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any, BinaryIO, get_args

import click
import msgspec

from stoker.cli.connection import connected
from stoker.cli.text import echo, echo_json, echo_table, echo_value
from stoker.cli.timeline import echo_chats, echo_timeline
from stoker.cli.tokens import Interleaver
from stoker.errors import BadRequest, Unavailable
from stoker.limits import VALUE_BYTES_MAX
from stoker.observe.wording import duration, state_of
from stoker.protocol.requests import Order, Provisional, State

if TYPE_CHECKING:
    from stoker.client import Client, Question, Session, Status

_SESSION = click.argument("session_id", metavar="ID")


def _parse_json(what: str, text: bytes) -> Any:
    from stoker.api.checks import check_value

    return msgspec.Raw(check_value(what, text))


def _read_file(file: BinaryIO) -> Any:
    """Reads just enough to know that an input is too large: it may be a pipe that never ends."""
    data = file.read(len(codecs.BOM_UTF8) + VALUE_BYTES_MAX + 1)
    return _parse_json("--file", data.removeprefix(codecs.BOM_UTF8))


def _parse_arguments(pairs: tuple[str, ...], file: BinaryIO | None) -> dict[str, Any]:
    args: dict[str, Any] = {}
    try:
        if file:
            args = msgspec.json.decode(_read_file(file), type=dict[str, msgspec.Raw])
    except msgspec.ValidationError as error:
        raise BadRequest(f"--file must hold an object of arguments, by name: {error}") from None
    named = set()
    for pair in pairs:
        name, equals, text = pair.partition("=")
        if not equals or not name.rstrip(":"):
            raise click.UsageError(f"{pair!r} is not an argument: write NAME=TEXT or NAME:=JSON")
        if (key := name.removesuffix(":")) in named:
            raise click.UsageError(f"the argument `{key}` is given twice")
        named.add(key)
        if name.endswith(":"):
            args[key] = _parse_json(f"`{key}`", text.encode(errors="surrogateescape"))
        else:
            args[name] = text
    return args


@contextmanager
def _naming(id: str) -> Iterator[None]:
    """A request that was not served may have landed, and only its id makes repeating it safe."""
    try:
        yield
    except Unavailable as error:
        error.args = (f"{error}\nTo repeat it safely, give --id {id}.",)
        raise


def _parse_labels(context: click.Context, option: object, pairs: Sequence[str]) -> dict[str, str]:
    if not all("=" in pair for pair in pairs):
        raise click.BadParameter("write NAME=TEXT")
    return dict(pair.split("=", 1) for pair in pairs)


_GROUP = click.option("--group", default="", help="The group, such as one user's sessions.")
_LABELS = click.option(
    "--label", "labels", multiple=True, metavar="NAME=TEXT", callback=_parse_labels,
    help="A label. It may be repeated.",
)  # fmt: skip


def _open(client: Client, agent: str, args: dict[str, Any], **options: Any) -> Session:
    try:
        return client.open(agent, args, **options)
    except BadRequest as error:
        if "got `str`" in str(error):
            raise BadRequest(
                f"{error}\nNAME=TEXT is a string. For JSON, write NAME:=JSON."
            ) from None
        raise


@click.command()
@click.argument("agent")
@click.argument("pairs", nargs=-1, metavar="[NAME=TEXT | NAME:=JSON]...")
@click.option("--file", type=click.File("rb"), help="A JSON object of arguments; - is stdin.")
@click.option("--id", "session_id", help="The session's id. Repeating it starts nothing new.")
@_GROUP
@_LABELS
@click.option("--keep", is_flag=True, help="Never let it expire.")
@click.option("--follow", "-f", "following", is_flag=True, help="Print its events and result.")
@click.option("--tokens", is_flag=True, help="With --follow, show model output as it comes.")
@click.option("--wait/--no-wait", default=True, help="Wait in line if the cluster is full.")
@connected
def start(
    client: Client,
    as_json: bool,
    agent: str,
    pairs: tuple[str, ...],
    file: BinaryIO | None,
    session_id: str | None,
    following: bool,
    tokens: bool,
    **options: Any,
) -> None:
    """Start a session of AGENT, and print its id.

    \b
    stoker start assistant request="Fix the failing test" retries:=3 --follow
    """
    args = _parse_arguments(pairs, file)
    session_id = secrets.token_hex(6) if session_id is None else session_id
    with _naming(session_id):
        session = _open(client, agent, args, id=session_id, stream=tokens, **options)
        status = session.status() if as_json and not following else None
    if following:
        echo(f"session {session.id}", err=True)
        _follow(session, 0, tokens, as_json)
    elif status:
        echo_json(status)
    else:
        echo(session.id)


@click.command()
@_SESSION
@click.option("--after", type=click.IntRange(min=0), help="Skip this many events.")
@click.option("--tokens", is_flag=True, help="Show model output as it comes, on stderr.")
@connected
def follow(client: Client, as_json: bool, session_id: str, after: int | None, tokens: bool) -> None:
    """Print a session's events as they come, and last its result."""
    session = client.session(session_id)
    _follow(session, session.status().events_dropped if after is None else after, tokens, as_json)


@click.command("drop-events")
@_SESSION
@click.argument("through", type=click.IntRange(min=0))
@connected
def drop_events(client: Client, as_json: bool, session_id: str, through: int) -> None:
    """Forget a session's events up to the number THROUGH."""
    _echo_state(client.session(session_id).drop_events(through), as_json)


def _follow(session: Session, after: int, tokens: bool, as_json: bool) -> None:
    from stoker.client import Question
    from stoker.workflow.encoding.clients import read_output

    interleaver = Interleaver()
    try:
        for item in session.stream(after=after) if tokens else session.events(after=after):
            if as_json:
                echo_json(item)
            elif isinstance(item, Provisional):
                echo(interleaver.hear(item, time.monotonic()), err=True, nl=False)
            else:
                echo(interleaver.clear(), err=True, nl=False)
                echo_value(item.value)
                if isinstance(item, Question) and not item.closed:
                    echo(_how_to_answer(session, item), err=True)
    finally:
        echo(interleaver.clear(), err=True, nl=False)
    status = session.status()
    if as_json:
        echo_json(status)
    elif status.state != "done":
        echo(state_of(status.id, status.state), err=True)
    elif (value := read_output(Any, status.result, "the result")) is not None:
        echo_value(value)


@click.command()
@_SESSION
@click.argument("text", required=False)
@click.option("--value", help="Send this JSON in place of TEXT.")
@click.option("--file", type=click.File("rb"), help="Send this file's JSON; - is stdin.")
@click.option("--id", "message_id", help="The message's id. Repeating it sends nothing new.")
@click.option("--tokens", is_flag=True, help="Have this turn stream to `follow --tokens`.")
@connected
def send(
    client: Client,
    as_json: bool,
    session_id: str,
    text: str | None,
    value: str | None,
    file: BinaryIO | None,
    message_id: str | None,
    tokens: bool,
) -> None:
    """Send a message to a session."""
    message = _one_value("message", text, value, file)
    message_id = secrets.token_hex(12) if message_id is None else message_id
    with _naming(message_id):
        status = client.session(session_id).send(message, id=message_id, stream=tokens)
    _echo_state(status, as_json)


def _one_value(what: str, text: str | None, value: str | None, file: BinaryIO | None) -> Any:
    if [text, value, file].count(None) != 2:
        raise click.UsageError(f"give the {what} once: as TEXT, --value or --file")
    if value is not None:
        return _parse_json("--value", value.encode(errors="surrogateescape"))
    return _read_file(file) if file else text


def _how_to_answer(session: Session, question: Question) -> str:
    schema = msgspec.json.encode(question.schema).decode()
    return f"To answer: stoker answer {session.id} {question.id} --value JSON, to fit {schema}"


@click.command()
@_SESSION
@connected
def questions(client: Client, as_json: bool, session_id: str) -> None:
    """Print a session's open questions."""
    session = client.session(session_id)
    for question in session.questions():
        if as_json:
            echo_json(question)
        else:
            echo_value(question.value)
            echo(_how_to_answer(session, question))


@click.command()
@_SESSION
@click.argument("question")
@click.argument("text", required=False)
@click.option("--value", help="Answer with this JSON in place of TEXT.")
@click.option("--file", type=click.File("rb"), help="Answer with this file's JSON; - is stdin.")
@connected
def answer(
    client: Client,
    as_json: bool,
    session_id: str,
    question: str,
    text: str | None,
    value: str | None,
    file: BinaryIO | None,
) -> None:
    """Answer a session's question. `stoker questions` prints its id, QUESTION."""
    given = _one_value("answer", text, value, file)
    _echo_state(client.session(session_id).answer(question, given), as_json)


@click.command()
@_SESSION
@connected
def result(client: Client, as_json: bool, session_id: str) -> None:
    """Wait for a session to end, and print what its agent returned."""
    (echo_json if as_json else echo_value)(client.session(session_id).result())


@click.command("list")
@click.option("--state", type=click.Choice(get_args(State)))
@_GROUP
@_LABELS
@click.option("--slowest", "order", flag_value="slowest", help="The longest turns first.")
@click.option("--latest", "order", flag_value="updated", help="The last to be updated first.")
@click.option("--limit", type=click.IntRange(min=0), default=100, help="0 is all.  [default: 100]")
@connected
def list_sessions(
    client: Client, as_json: bool, order: Order | None, limit: int, **filters: Any
) -> None:
    """List sessions."""
    from stoker.api.checks import PAGE_SESSIONS_MAX
    from stoker.client import PartialListing

    try:
        found = client.list(order=order or "id", limit=limit or None, **filters)
    except PartialListing as error:
        _echo_sessions(error.sessions, as_json, limit)
        raise
    _echo_sessions(found, as_json, limit)
    if order == "slowest" and len(found) == PAGE_SESSIONS_MAX != limit:
        echo(f"These are the slowest {len(found):,}. Leave out --slowest to list more.", err=True)


def _echo_sessions(found: Sequence[Status], as_json: bool, limit: int) -> None:
    if as_json:
        echo_json(found)
        return
    now = time.time()
    rows = [
        [
            *(each.id, each.tenant, each.agent, each.state + ", asks" * bool(each.questions)),
            *(str(each.turns), duration(each.turn_s), str(each.pending)),
            duration(max(now - each.created_at, 0)),
        ]
        for each in found
    ]
    echo_table(["id", "tenant", "agent", "state", "turns", "turn time", "pending", "age"], rows)
    if len(found) == limit > 0:
        echo(f"These are the first {limit:,}; --limit 0 lists all.", err=True)


@click.command()
@_SESSION
@click.option("--all", "every", is_flag=True, help="Every future, not only the critical path.")
@click.option("--messages", is_flag=True, help="Print the messages that it holds instead.")
@click.option("--chats", is_flag=True, help="For operators: print its agents' chats instead.")
@click.option("--turn", type=click.IntRange(1, 2**53), help="Its number.  [default: the latest]")
@connected
def show(
    client: Client,
    as_json: bool,
    session_id: str,
    every: bool,
    messages: bool,
    chats: bool,
    turn: int | None,
) -> None:
    """Show a session, and why one of its turns took as long as it did."""
    if chats:
        return echo_chats(client.session(session_id).chats(), as_json)
    if messages:
        for each in client.session(session_id).messages():
            if not as_json:
                echo("given   " if each.at else "waiting ", nl=False)
            echo_json(each if as_json else each.value)
        return
    timeline = client.session(session_id).timeline(turn or 0)
    if as_json:
        echo_json(timeline)
    else:
        echo_timeline(timeline, every)


def _control_command(verb: str, text: str) -> click.Command:
    @click.command(verb, help=text)
    @_SESSION
    @connected
    def command(client: Client, as_json: bool, session_id: str) -> None:
        _echo_state(getattr(client.session(session_id), verb)(), as_json)

    return command


@click.command()
@_SESSION
@click.option("--abandon-turn", is_flag=True, help="Begin again from its agent's last restart.")
@connected
def resume(client: Client, as_json: bool, session_id: str, abandon_turn: bool) -> None:
    """Replay a parked session again."""
    _echo_state(client.session(session_id).resume(abandon_turn=abandon_turn), as_json)


def _echo_state(status: Status, as_json: bool) -> None:
    if as_json:
        echo_json(status)
    else:
        echo(state_of(status.id, status.state))


COMMANDS = [
    *(start, follow, send, questions, answer, result, list_sessions, show, drop_events),
    _control_command("cancel", "Cancel a session's agent, and let it clean up."),
    _control_command("close", "End a session now, running none of its code."),
    resume,
]
