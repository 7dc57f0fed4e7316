"""Released snapshots restore whole, with what they hold from outside their objects.

The release of format N wrote `snapshots-N.json` by running this file. For each class it has the
snapshot after two calls, and the answers of the next two. Never record one again.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from stoker.protocol.stored import FORMAT

FOLDER = Path(__file__).parent
CLASSES = ["Records", "Outside", "SavesItself"]


def two_calls(name, state=None):
    """Each in a new process. Returns their answers and the last snapshot."""
    answers = []
    for _ in range(2):
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.formats.keeping", name, *filter(None, [state])],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"KEEPING_API_KEY": "sk-0123456789abcdef"},
        )
        answer, state = json.loads(output)
        answers.append(answer)
    return answers, state


@pytest.mark.parametrize("name", CLASSES)
@pytest.mark.parametrize("number", range(2, FORMAT + 1))
def test_an_object_goes_on_from_an_old_snapshot(number, name):
    recorded = json.loads((FOLDER / f"snapshots-{number}.json").read_text())[name]
    assert two_calls(name, recorded["snapshot"])[0] == recorded["answers"]


if __name__ == "__main__":
    states = {name: two_calls(name)[1] for name in CLASSES}
    found = {k: {"snapshot": v, "answers": two_calls(k, v)[0]} for k, v in states.items()}
    with (FOLDER / f"snapshots-{FORMAT}.json").open("x") as file:
        file.write(json.dumps(found, indent=1) + "\n")
