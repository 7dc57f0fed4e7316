"""A node refuses an import that may have read parts of two releases."""

import subprocess
import sys

LOAD = """import os
from stoker.workflow.sources import Sources
print(Sources(os.open("copies", os.O_RDWR | os.O_CREAT)).load("shop.py").name)"""


def load(folder):
    line = [sys.executable, "-c", LOAD]
    done = subprocess.run(line, cwd=folder, capture_output=True, text=True, check=False)
    return done.stdout + done.stderr


def test_a_hosts_second_import_reads_no_newer_data(tmp_path):
    app = "import pathlib, stoker\napp = stoker.App(pathlib.Path('name').read_text())"
    (tmp_path / "shop.py").write_text(app)
    (tmp_path / "name").write_text("old")
    assert load(tmp_path) == load(tmp_path) == "old\n"
    (tmp_path / "name").write_text("new")
    assert "has changed since this node started" in load(tmp_path)


def test_a_release_that_is_copied_in_during_the_first_import_is_refused(tmp_path):
    copy = "pathlib.Path(__file__).write_text('# The next release')"
    (tmp_path / "shop.py").write_text(f"import pathlib, stoker\n{copy}\napp = stoker.App('old')")
    assert "changed while the app was being imported" in load(tmp_path)
