"""No command reads an oversized input whole."""

import resource
import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    "command",
    [
        "send x --file /dev/zero",
        "send x --file -",
        "start x --file /dev/zero",
        "status --config /dev/zero",
        "status --ca /dev/zero",
        "check /dev/zero",
        "plot /dev/zero --out x.svg",
    ],
)
def test_an_endless_input_is_refused_with_its_limit(command, tmp_path):
    with open("/dev/zero", "rb") as endless:
        done = subprocess.run(
            [sys.executable, "-m", "stoker", *command.split()],
            stdin=endless,
            cwd=tmp_path,
            capture_output=True,
            text=True,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30)),
        )
    assert done.returncode == 1 and "over the limit of" in done.stderr, done.stderr[-500:]
