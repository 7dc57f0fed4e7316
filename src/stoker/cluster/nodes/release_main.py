"""Imports the app for `up` or `dev`, whose own process holds the cluster's keys.

Its arguments are the app, the folders to hide, the file for the note of the release, and the file
for its answer: the app's model pools, or why it cannot be loaded.
"""

import json
import os
import sys

from stoker.errors import StokerError
from stoker.system.hiding import Covers
from stoker.workflow.sources import Sources


def main(app: str, hidden: list[str], note_fd: int, answer_fd: int) -> None:
    Covers(hidden).seal()
    answer: list[str] | str
    try:
        versions = Sources(note_fd, checks_data=True).load(app).versions().values()
        answer = list(dict.fromkeys(pool for version in versions for pool in version.pools))
    except StokerError as error:
        answer = str(error)
    os.write(answer_fd, json.dumps(answer).encode())
    sys.stdout.flush()
    os._exit(0)  # The import may have left threads.


if __name__ == "__main__":
    main(*json.loads(sys.argv[1]))
