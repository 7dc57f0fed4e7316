"""Runs the Python in the README and the docs.

A page's `python` blocks are one file, in order. Its `test_` functions are run by pytest, and so is
the file of the same name in `checks/`, which imports it as `page`. If it connects to port 7420, it
gets `stoker dev` serving its own app, or else the example app. A fragment that cannot run is fenced
as `py`, and only has to parse. Variables that a page exports with that port are set too.
"""

import ast
import os
import re
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from stoker.config import DEFAULT_PORT
from stoker.workflow.loading import load_app
from tests.needs import require_bubblewrap

ROOT = Path(__file__).parents[2]
EXAMPLE = ROOT / "examples/quillhaven.py"
CHECKS = Path(__file__).parent / "checks"
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted(ROOT.glob("docs/*.md"))]


def blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```$", page.read_text(), re.M | re.S)


def python(folder, *args):
    done = subprocess.run(
        [sys.executable, *args], cwd=folder, capture_output=True, text=True, timeout=200
    )
    assert done.returncode == 0, done.stdout + done.stderr


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def serve(stack, app, folder, port):
    command = [sys.executable, "-m", "stoker", "dev", str(app), "--port", str(port)]
    options = {
        "stdout": subprocess.PIPE,
        "text": True,
        "env": os.environ | {"PYTHONUNBUFFERED": "1"},
    }
    server = stack.enter_context(subprocess.Popen(command, cwd=folder, **options))
    stack.callback(server.terminate)
    assert any(f":{port}" in line for line in server.stdout), "`stoker dev` did not start"


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_a_page_s_examples_run(page, tmp_path, monkeypatch):
    for fragment in blocks(page, "py"):
        ast.parse(fragment)
    source, port = "\n\n".join(blocks(page, "python")), free_port()
    if "stoker.Workspace" in source:
        require_bubblewrap()
    script = tmp_path / "page.py"
    script.write_text(source.replace(f":{DEFAULT_PORT}", f":{port}"))
    exports = " ".join(re.findall(rf"^export (.*:{DEFAULT_PORT}.*)$", page.read_text(), re.M))
    for variable in exports.replace(f":{DEFAULT_PORT}", f":{port}").split():
        monkeypatch.setenv(*variable.split("="))
    with ExitStack() as stack:
        if f":{DEFAULT_PORT}" in source + exports:
            app = EXAMPLE
            if "stoker.App(" in source:
                app = tmp_path / "served.py"
                parts = [part for part in blocks(page, "python") if f":{DEFAULT_PORT}" not in part]
                app.write_text("\n\n".join(parts))
            serve(stack, app, tmp_path, port)
        python(tmp_path, script)
        tests = [script] if "def test_" in source else []
        if (checks := CHECKS / f"{page.stem}.py").exists():
            tests.append(shutil.copy(checks, tmp_path / "checks.py"))
        if tests:
            python(tmp_path, "-m", "pytest", *tests)


def test_the_example_app_serves_two_turns(rehearse):
    def coder(request):
        if "response_format" in request.options:
            return ["one", "two"]
        return f"reply {len(request.messages)}"

    app = load_app(str(EXAMPLE))
    session = rehearse(app, "assistant", {"request": "Go"}, models={"coder": coder})
    session.send("Again")
    assert session.events == ["reply 6", "reply 12"]
    assert session.calls.count("Workspace.test") == 8
