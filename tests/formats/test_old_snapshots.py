"""Released snapshots restore whole, with what they hold from outside their objects.

The release of format N wrote `snapshots-N.json` with `record.py`. For each class it has the
snapshot after two calls, and the answers of the next two. Never record one again.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

FOLDER = Path(__file__).parent
NUMBERS = sorted(int(path.stem.partition("-")[2]) for path in FOLDER.glob("snapshots-*.json"))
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
@pytest.mark.parametrize("number", NUMBERS)
def test_an_object_goes_on_from_an_old_snapshot(number, name):
    recorded = json.loads((FOLDER / f"snapshots-{number}.json").read_text())[name]
    assert two_calls(name, recorded["snapshot"])[0] == recorded["answers"]
