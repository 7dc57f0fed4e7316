"""A coding assistant. A planner splits each request among developers, who each work in a fork."""

import asyncio
import os
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import stoker

app = stoker.App("coding-agent")
coder = app.model("coder")

ORIGIN = Path(os.environ.get("PROJECT", ".")).resolve() / ".git"
GIT_FOLDERS = [str(ORIGIN)]
if ORIGIN.is_file():  # A worktree or a submodule keeps them elsewhere.
    ask = ["git", "rev-parse", "--path-format=absolute", "--git-dir", "--git-common-dir"]
    GIT_FOLDERS = subprocess.check_output(ask, cwd=ORIGIN.parent, text=True).splitlines()
DIFF = """
git add --all && git diff --cached --binary > /tmp/diff || exit
echo '* -diff' > /tmp/binary
iconv -f UTF-8 -t UTF-8 /tmp/diff &> /dev/null ||
    git -c core.attributesFile=/tmp/binary diff --cached --binary > /tmp/diff
"""
"""A diff that is not UTF-8 becomes a binary patch, which `git apply` takes too."""
RECORD = """
git add --all && git update-ref {ref} $(git commit-tree -p {parent} -m Work $(git write-tree))
"""
"""Makes the files into a commit that is on no branch, so the user's history does not change."""
BASE, WORK = "refs/turn/base", "refs/turn/work"
STOP, UNDO = "stop", "undo"
STEPS_MAX, DEVELOPERS_MAX = 40, 8

PLANNER = (
    f"You lead a team. Look at the project, and split the user's request into 1 to {DEVELOPERS_MAX}"
    " tasks. Developers will do them side by side, so no two tasks may change the same lines."
)
DEVELOPER = "You are a developer. Do your task, test it, and then say briefly what you changed."


@dataclass
class Plan:
    tasks: list[str]


@app.stateful
class Repo(stoker.Workspace):
    """Its commands see this checkout and its origin, and have no network."""

    confinement = stoker.Confinement(readable=GIT_FOLDERS, timeout_s=300)

    async def clone(self) -> None:
        await self._must(f"git clone --quiet --no-local {shlex.quote(GIT_FOLDERS[0])} .")
        await self._must("git config user.name Assistant && git config user.email none@localhost")
        await self._must("echo __pycache__ >> .git/info/exclude")

    async def search(self, pattern: str) -> stoker.Output:
        """Find the lines of the project that match a regular expression."""
        return await self.run(f"git grep --untracked -nE -e {shlex.quote(pattern)}")

    async def test(self, path: str = ".") -> stoker.Output:
        """Run pytest on a file or a folder."""
        return await self.run(f"python -m pytest -q ./{shlex.quote(path)}")

    async def diff(self) -> str:
        await self._must(DIFF)
        return await self.read("/tmp/diff")  # A command's own output may be cut short.

    async def commit(self, message: str) -> None:
        await self._must("git commit --quiet --allow-empty-message --file -", message)

    async def record_base(self) -> None:
        await self._must(RECORD.format(ref=BASE, parent="HEAD"))

    async def bundle(self) -> stoker.File:
        """All that has changed since the base was recorded."""
        await self._must(RECORD.format(ref=WORK, parent=BASE))
        await self._must(f"git bundle create --quiet /tmp/bundle {BASE}..{WORK}")
        return await self.get_file("/tmp/bundle")

    async def merge(self, bundle: stoker.File) -> stoker.Output:
        await self.put_file("/tmp/bundle", bundle)
        await self._must(f"git fetch --quiet /tmp/bundle {WORK}")
        return await self.run("git cherry-pick --no-commit FETCH_HEAD")

    async def _must(self, command: str, stdin: str = "") -> None:
        if (output := await self.run(command, stdin)).exit_code:
            raise RuntimeError(output.text)


async def use_tool(call: stoker.ToolCall, tools: dict[str, Any], who: str) -> Any:
    """A failure goes back to the model, which can often fix it."""
    if call.name not in tools:
        return f"There is no tool named {call.name}."
    try:
        if call.name == "shell":
            question = {"who": who, "run": call.args.get("command")}
            if not await stoker.ask_user(question, returns=bool):
                return "The user did not allow that command."
        return await tools[call.name](**call.args)
    except (stoker.BadRequest, stoker.CallFailed) as error:
        return str(error)


async def work(chat: stoker.Chat, tools: dict[str, Any], who: str) -> str:
    """Let the model use the tools until it has finished."""
    with stoker.label(who):
        for _ in range(STEPS_MAX):
            reply = await chat.reply(tools=tools.values())
            if not reply.tool_calls:
                return reply.content
            chat.add([call.result(await use_tool(call, tools, who)) for call in reply.tool_calls])
    return f"I gave up after {STEPS_MAX} steps."


@app.agent
async def developer(name: str, task: str, repo: Repo) -> str:
    chat = coder.chat(system=DEVELOPER)
    chat.add(task)
    names = "search", "read", "write", "edit", "test", "shell"
    return await work(chat, {each: getattr(repo, each) for each in names}, name)


@app.agent
async def developer_apart(name: str, task: str, base: stoker.Checkpoint) -> tuple[str, stoker.File]:
    """Its fork is kept under its name, so the user can read its work even after a stop."""
    await stoker.Checkpoint(base.session, name).drop()
    fork = await Repo.kept(name, first=base)
    return await developer(name, task, fork), await fork.bundle()


async def merged(repo: Repo, report: str, bundle: stoker.File) -> str:
    before = await repo.checkpoint("before-merge")
    try:
        if (merge := await repo.merge(bundle)).exit_code:
            await repo.rewind(before)
            return f"{report}\nThis work was left out, since it did not merge: {merge.text}"
        return report
    finally:
        bundle.checkpoint.drop()


async def develop(repo: Repo, tasks: dict[str, str]) -> list[str]:
    """A lone developer needs no fork, and so finds the shell as earlier turns have left it."""
    if len(tasks) == 1:
        return [await developer(name, task, repo) for name, task in tasks.items()]
    await repo.record_base()
    base = await repo.checkpoint("base")
    team = [developer_apart(name, task, base) for name, task in tasks.items()]
    return [
        str(each) if isinstance(each, BaseException) else await merged(repo, *each)
        for each in await asyncio.gather(*team, return_exceptions=True)
    ]


async def take_turn(repo: Repo, chat: stoker.Chat) -> str:
    chat.add("The project's files:", repo.run("git ls-files"))
    await work(chat, {"search": repo.search, "read": repo.read}, "planner")
    plan = await chat.ask("Give the tasks, as JSON with the key `tasks`.", returns=Plan)
    tasks = {f"dev-{n}": task for n, task in enumerate(plan.tasks[:DEVELOPERS_MAX], 1)}
    stoker.emit({"plan": tasks})

    await repo.checkpoint(UNDO)
    reports = await develop(repo, tasks)
    tests, diff = await repo.test(), await repo.diff()
    summary = await chat.ask(reports, tests.text, "Sum up the work, as a commit message.")
    question = {"commit": summary, "tests_pass": tests.exit_code == 0, "diff": diff}
    if diff and await stoker.ask_user(question, returns=bool):
        await repo.commit(summary)
        return f"Committed: {summary}"
    return f"Not committed: {summary}"


async def respond(request: str, repo: Repo, chat: stoker.Chat) -> None:
    """The planner works in a copy of the chat, so later turns see only requests and answers."""
    chat.add(request)
    try:
        with stoker.label("planner"):
            answer = await take_turn(repo, chat.copy())
    except stoker.CallFailed as failure:
        answer = f"That failed: {failure}"
    chat.add(stoker.Message(role="assistant", content=answer))
    stoker.emit({"answer": answer})


async def undo(repo: Repo, chat: stoker.Chat) -> None:
    """Put the checkout back as the last turn found it, with its commits and its ignored files."""
    try:
        await repo.rewind(stoker.Checkpoint(stoker.info().session, UNDO))
    except stoker.CallFailed as failure:
        stoker.emit({"answer": f"Nothing was undone: {failure}"})
    else:
        chat.add("I have undone your last turn.")
        stoker.emit({"answer": "Undone."})


@app.agent
async def template() -> stoker.Checkpoint:
    """A checkout that any number of assistants can begin from, and that is stored only once."""
    await (repo := Repo()).clone()
    return await repo.checkpoint("latest")


@app.agent
async def assistant(
    request: str = "", template: str = "", repo: Repo | None = None, chat: stoker.Chat | None = None
) -> None:
    """One turn. Any message stops its work, and unless that is STOP it is the next request."""
    if repo is None or chat is None:
        first = stoker.Checkpoint(template, "latest") if template else None
        repo, chat = await Repo.kept("main", first=first), coder.chat(system=PLANNER)
        if not template:
            await repo.clone()
    request = request or await stoker.receive(str)
    message = stoker.receive(str)
    if request == UNDO:
        await undo(repo, chat)
    elif request != STOP:
        async with asyncio.TaskGroup() as group:
            turn = group.create_task(respond(request, repo, chat))
            await asyncio.wait([turn, message], return_when=asyncio.FIRST_COMPLETED)
            turn.cancel()
        if turn.cancelled():
            stoker.emit({"stopped": (await repo.run("git status --short")).text})
    stoker.restart("" if message.cancel() else message.result(), repo=repo, chat=chat)
