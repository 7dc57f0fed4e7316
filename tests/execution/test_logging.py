"""An agent's log lines get out of its worker."""

import sys

from stoker.host.execution.forker import WorkerSpec
from stoker.workflow.loading import load_app
from tests.execution.rig import running
from tests.execution.test_workers import eventually

APP = """
import logging.handlers, queue, stoker
lines, log, app = queue.Queue(), logging.Logger("queued"), stoker.App("queued")
log.addHandler(logging.handlers.QueueHandler(lines))
listener = logging.handlers.QueueListener(lines, logging.FileHandler(__file__ + ".log"))
listener.start()

@app.agent
async def greet() -> None:
    log.info("hello")
"""


async def test_lines_that_go_through_a_queue_are_written(tmp_path):
    (path := tmp_path / "queued_logs.py").write_text(APP)
    app = load_app(str(path))
    sys.modules["queued_logs"].listener.stop()
    async with running(app, WorkerSpec((str(path),))) as core:
        await core.play(core.start("greet"))
        await eventually(lambda: (tmp_path / "queued_logs.py.log").read_text() == "hello\n")
