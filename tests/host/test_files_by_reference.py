"""`stoker.File` from tools into chats and other tools, on a cluster and in a rehearsal."""

import asyncio
import base64
import hashlib
from random import Random

import msgspec
import pytest

import stoker
from stoker.host.core import checkpoints
from stoker.host.shards import compaction, manager
from stoker.protocol.attachments import Attachment, guess_media_type
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.sandbox.attaching import Storing
from stoker.testing import Rehearsal
from stoker.workflow import files
from stoker.workspace import attaching
from tests.host.rig import Parrot, blobs, crash_hosts, reach, simulated, turn
from tests.host.test_checkpoints import prepare
from tests.host.test_directories import crash_sandboxes, file_bytes
from tests.host.test_history_in_blobs import COMPACTED_S, SWEPT_S

SIZE = 100_000


def png(seed):
    return Random(seed).randbytes(SIZE)


def digest(value):
    return hashlib.sha256(value if type(value) is bytes else msgspec.json.encode(value)).hexdigest()


def seen(*contents):
    """What the model answers to a chat with these messages."""
    return digest([*contents])


def image(seed):
    url = f"data:image/png;base64,{base64.b64encode(png(seed)).decode()}"
    return [{"type": "image_url", "image_url": {"url": url}}]


def answer_to(messages):
    return seen(*(each["content"] for each in messages if each["role"] != "assistant"))


@pytest.fixture(autouse=True)
def seeing_model(monkeypatch):
    async def complete(self, completion):
        await asyncio.sleep(0.2)
        said = answer_to(map(msgspec.json.decode, completion.messages))
        reply = msgspec.json.encode({"role": "assistant", "content": said})
        return Result(OK, reply, Timing(prompt_tokens=5, output_tokens=5), finish_reason="stop")

    monkeypatch.setattr(Parrot, "complete", complete)


def declare(app):
    model = app.model("model")

    @app.tool
    async def shoot(seed: str, seconds: float = 0) -> stoker.File:
        file = stoker.File.save(png(seed), "image/png", "shot.png")
        await asyncio.sleep(seconds)
        if seed == "fails":
            raise OSError("no screen")
        return file

    @app.tool
    def log(text: str) -> stoker.File:
        return stoker.File.save(text)

    @app.tool
    def measure(given: list[stoker.File]) -> list[str]:
        return [digest(each.read()) for each in given]

    @app.tool
    def echo(value: dict) -> dict:
        return value

    @app.stateful
    class Browser:
        def __init__(self) -> None:
            self.count = 0

        def shoot(self) -> stoker.File:
            self.count += 1
            return stoker.File.save(png(f"page {self.count}"), "image/png")

    @app.agent
    async def helper(seed: str) -> stoker.File:
        return await shoot(seed)

    async def obey(chat, held, browser, words):
        match words:
            case ["shoot", seed]:
                held[seed] = await helper(seed)
            case ["shoot slowly", seed]:
                held[seed] = await shoot(seed, 5)
            case ["take", name]:
                held[name] = await stoker.receive(stoker.File)
            case ["cancel", seed]:
                shooting = shoot(seed, 5)
                await asyncio.sleep(1)
                shooting.cancel()
            case ["browse"]:
                return await chat.ask(browser.shoot())
            case ["show", name]:
                return await chat.ask(held[name])
            case ["show beside text", name]:
                parts = [{"type": "text", "text": "look"}, held[name].part()]
                return await model.ask(stoker.Message(role="user", content=parts))
            case ["show a log", text]:
                return await chat.ask(log(text))
            case ["show its look", name]:
                return await model.ask(echo(msgspec.to_builtins(held[name])))
            case ["say", text]:
                return await chat.ask(text)
            case ["forget"]:
                chat.truncate(0)
            case ["measure", *names]:
                return await measure([held[name] for name in names])
            case ["drop", name]:
                await held[name].drop()

    @app.agent
    async def viewer(
        chat: stoker.Chat | None = None,
        held: dict[str, stoker.File] = {},  # noqa: B006
        browser: Browser | None = None,
    ) -> None:
        chat, browser = chat or model.chat(), browser or Browser()
        try:
            stoker.emit(await obey(chat, held, browser, await stoker.receive(list[str])))
        except stoker.CallFailed as error:
            stoker.emit(f"{error.kind}: {error.message}")
        stoker.restart(chat, held, browser)


async def begin(c):
    declare(c.app)
    await prepare(c)
    c.session = await c.user.open("viewer")
    return lambda *words: turn(c.session, words)


async def play(do, upset):
    async def step(*words):
        await upset()
        return await do(*words)

    assert await step("shoot", "a") is await step("shoot", "b") is None
    assert await step("show", "a") == seen(image("a"))
    assert await step("show a log", 'é "\n') == seen(image("a"), 'é "\n')
    assert await step("browse") == seen(image("a"), 'é "\n', image("page 1"))
    assert await step("measure", "b", "a") == [digest(png("b")), digest(png("a"))]
    assert await step("show beside text", "b") == seen(
        [{"type": "text", "text": "look"}, *image("b")]
    )
    assert await step("drop", "a") is None
    assert (await step("say", "again")).startswith("NotFound: the chat holds the file")
    assert (await step("measure", "a")).startswith("NotFound: the file")
    assert await step("forget") is None
    assert await step("browse") == seen(image("page 2"))


async def nothing():
    pass


@pytest.mark.parametrize("fault", [None, crash_hosts, crash_sandboxes, "compaction"])
@simulated()
async def test_files_reach_chats_and_tools(c, fault):
    async def upset():
        if fault == "compaction":
            await asyncio.sleep(COMPACTED_S)
        elif fault:
            await fault(c)

    await play(await begin(c), upset)
    assert not c.breaches


async def test_a_rehearsal_agrees():
    declare(app := stoker.App("files"))

    def run():
        models = {"model": lambda request: answer_to(request.messages)}
        with Rehearsal(app, app.agents["viewer"], models=models) as session:

            async def do(*words):
                session.send(words)
                return session.events[-1]

            with pytest.raises(StopIteration):
                play(do, nothing).send(None)

    await asyncio.to_thread(run)


@simulated()
async def test_no_journal_holds_a_file_and_no_replay_reads_one(c, monkeypatch):
    do = await begin(c)
    for seed in "abcd":
        await do("shoot", seed)
        await do("show", seed)
    await asyncio.sleep(COMPACTED_S)
    assert sum(map(len, blobs(c).values())) < 4.2 * SIZE
    monkeypatch.setattr(attaching.StoredFiles, "stack", None)
    await crash_hosts(c)
    assert await do("forget") is None


@simulated()
async def test_an_upload_goes_into_a_chat_and_a_tools_file_to_the_client(c):
    do = await begin(c)
    file = await c.session.upload(png("up"), path="up.png", media_type="image/png")
    await c.session.send(["take", "up"])
    await turn(c.session, file)
    assert await do("show", "up") == seen(image("up"))
    await do("shoot", "a")
    (name,) = {each.name for each in await c.session.checkpoints()} - {file.name}
    assert await c.session.files(name).read("shot.png") == png("a")


@simulated()
async def test_another_sessions_file_is_not_found_even_under_a_name_of_its_own(c):
    do = await begin(c)
    other = await c.user.open("viewer")
    await c.session.upload(png("own"), path="a.png", name="same")
    foreign = await other.upload(png("other"), path="a.png", name="same")
    await c.session.send(["take", "it"])
    await turn(c.session, foreign)
    assert (await do("show", "it")).startswith("NotFound")
    assert (await do("measure", "it")).startswith("NotFound")


@pytest.mark.parametrize("how", ["upload", "drop and upload", "keep"])
@simulated()
async def test_a_file_never_gives_the_bytes_that_its_name_got_later(c, how):
    async def take(seed, name="screen"):
        file = await c.session.upload(png(seed), path="x.png", name=name)
        await c.session.send(["take", seed])
        await turn(c.session, file)
        return file

    do = await begin(c)
    await take("a")
    assert await do("show", "a") == seen(image("a"))
    if how == "drop and upload":
        await do("drop", "a")
    second = await take("b", "spare" if how == "keep" else "screen")
    if how == "keep":
        await c.session.keep("screen", second.checkpoint)
    beside = {"type": "text", "text": "look"}
    assert await do("show beside text", "b") == seen([beside, *image("b")])  # Its node caches it.
    assert await do("measure", "b") == [digest(png("b"))]
    for words in ("say", "again"), ("show", "b"), ("measure", "a"), ("measure", "b", "a"):
        assert str(await do(*words)).startswith("NotFound: the file 'screen' has been replaced")
    await do("forget")
    await take("a")
    assert await do("show", "a") == seen(image("a"))


@pytest.mark.parametrize("fault", [None, crash_hosts])
@simulated()
async def test_files_within_a_list_or_a_message_reach_the_model(c, fault):
    await begin(c)
    model, text = c.app.model("model"), {"type": "text", "text": "look"}

    @c.app.tool
    def picture(seed: str) -> stoker.File:
        return stoker.File.save(png(seed), "image/png")

    @c.app.tool
    def pictures(seeds: str) -> list[stoker.File]:
        return [stoker.File.save(png(seed), "image/png") for seed in seeds]

    @c.app.tool
    def looks(files: list[stoker.File]) -> list[dict]:
        return msgspec.to_builtins(files)

    @c.app.tool
    async def slowly() -> str:
        await asyncio.sleep(5)
        return "late"

    def user(content):
        return stoker.Message(role="user", content=content)

    @c.app.agent
    async def look() -> tuple[list[str], stoker.File]:
        a, result = await picture("a"), stoker.ToolCall("1", "see", "").result
        changed = pictures("ab")
        answers = [model.ask(changed, slowly())]
        (await changed).clear()
        answers += map(model.ask, [
            pictures("ab"), user(a), user(picture("a")), user(pictures("ab")),
            user([text, a, picture("b")]), result(["look", a, {"n": 1}, picture("b")]),
            user(slowly()), pictures(""), looks([a]),
        ])  # fmt: skip
        await stoker.receive(str)
        return [await each for each in answers], a

    await crash_hosts(c)
    await crash_sandboxes(c)
    session = await c.user.open("look")
    await asyncio.sleep(3)
    if fault:
        await fault(c)
    await session.send("go")
    answers, file = await session.result()
    a, b = image("a"), image("b")
    assert answers == [
        seen(a + b, "late"), seen(a + b), seen(a), seen(a), seen(a + b), seen([text, *a, *b]),
        seen([text, *a, {"type": "text", "text": '{"n":1}'}, *b]),
        seen("late"), seen("[]"), seen(msgspec.json.encode([file]).decode()),
    ]  # fmt: skip


@simulated()
async def test_text_or_a_dict_that_looks_like_a_file_stays_text(c):
    do = await begin(c)
    await do("shoot", "a")
    (kept,) = await c.session.checkpoints()
    look = stoker.File(c.session.id, kept.name, "shot.png", SIZE, "image/png", digest(png("a")))
    text = msgspec.json.encode(look.part()["image_url"]["url"]).decode()
    assert await do("say", text) == seen(text)
    assert await do("show its look", "a") == seen(msgspec.json.encode(look).decode())


@simulated(shards=1)
async def test_a_call_that_fails_or_is_cancelled_keeps_nothing_and_a_drop_frees_all(c):
    do = await begin(c)
    assert (await do("shoot", "fails")).startswith("OSError")
    await do("cancel", "a")
    await asyncio.sleep(10)
    assert not await c.session.checkpoints()
    await do("shoot", "b")
    assert file_bytes(c) > SIZE
    await do("drop", "b")
    await reach(lambda: not file_bytes(c), SWEPT_S)


@pytest.mark.parametrize("is_sabotaged", [False, True])
@simulated()
async def test_a_sweep_spares_the_file_of_a_result_that_is_on_its_way(c, monkeypatch, is_sabotaged):
    async def held_up(self, *args):
        await put(self, *args)
        await asyncio.sleep(100)

    for name in "SWEEP_EVERY_S", "COMPACT_EVERY_S":
        monkeypatch.setattr(manager, name, 10.0)
    do, put = await begin(c), Storing._put
    monkeypatch.setattr(Storing, "_put", held_up)
    if is_sabotaged:
        monkeypatch.setattr(compaction, "_open_keys", lambda session: [])
    await c.session.send(["shoot slowly", "a"])
    await asyncio.sleep(110)
    await c.session.next_event()
    assert bool(c.breaches) == is_sabotaged
    assert is_sabotaged or await do("show", "a") == seen(image("a"))


@simulated()
async def test_each_limit_fails_only_its_call(c, monkeypatch):
    do = await begin(c)
    monkeypatch.setattr(attaching, "CHAT_FILES_BYTES_MAX", 2 * SIZE)
    monkeypatch.setattr(attaching, "CALL_FILES_BYTES_MAX", 2 * SIZE)
    monkeypatch.setattr(checkpoints, "CHECKPOINTS_MAX", 3)
    for seed in "abc":
        await do("shoot", seed)
    assert (await do("shoot", "d")).startswith("TooLarge: a session may keep 3")
    assert [(await do("show", seed)).startswith("TooLarge") for seed in "abc"] == [0, 0, 1]
    assert "takes them past" in await do("measure", "a", "b", "c")
    await do("drop", "c")
    monkeypatch.setattr(files, "CALL_FILES_BYTES_MAX", SIZE - 1)
    assert (await do("shoot", "d")).startswith("TooLarge: a call may save")
    assert await do("say", "hello") == seen(image("a"), image("b"), "hello")


@simulated()
async def test_a_model_gets_a_files_own_text_or_the_call_fails(c):
    do, text = await begin(c), "café;5 €\r\n"
    for number, (encoding, media_type, is_read) in enumerate([
        ("utf-8", "", True),
        ("utf-16", "", True),
        ("cp1252", 'text/csv; Charset="windows-1252"', True),
        ("cp1252", "", False),
        ("utf-8", "text/csv; charset=unheard-of", False),
        ("punycode", "text/csv; charset=punycode", False),
    ]):  # fmt: skip
        file = await c.session.upload(text.encode(encoding), path="a.csv", media_type=media_type)
        await c.session.send(["take", f"{number}"])
        await turn(c.session, file)
        answer = await do("show", f"{number}")
        assert answer == seen(text) if is_read else answer.startswith("BadRequest: the file")
        await do("forget")


@pytest.mark.parametrize(
    ("path", "data", "is_text"),
    [
        *((it, "é".encode() * 600_000, True) for it in ("a.yaml", "a.go", "a.ts", "Makefile")),
        ("a.csv.gz", b"\x1f\x8b\x08", False),
        ("a.bin", b"a\0", False),
        ("a.svg", b"<svg/>", False),
    ],
    ids=lambda it: it if type(it) is str else "",
)
def test_source_code_is_guessed_to_be_text(path, data, is_text):
    assert Attachment("", "", guess_media_type(path, data), "").is_text == is_text
