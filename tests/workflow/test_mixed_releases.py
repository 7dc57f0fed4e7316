"""No import of a node reads parts of two releases."""

import os
import subprocess
import sys

import pytest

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
    assert load(tmp_path) == "old\n"
    (tmp_path / "name").unlink()
    assert load(tmp_path) == "old\n"


def test_nor_does_it_find_a_file_that_the_first_missed(tmp_path):
    reads = "try: name = open('name').read()\nexcept FileNotFoundError: name = 'none'"
    (tmp_path / "shop.py").write_text(f"import stoker\n{reads}\napp = stoker.App(name)")
    assert load(tmp_path) == "none\n"
    (tmp_path / "name").write_text("new")
    assert load(tmp_path) == "none\n"


@pytest.mark.parametrize("when", ["True", "os.path.exists('later')"])
def test_an_import_that_saves_what_it_has_read_erases_nothing(tmp_path, when):
    saves = f"if {when}: pathlib.Path('notes').write_text(notes)"
    app = f"import os, pathlib, stoker\nnotes = open('notes').read()\n{saves}"
    (tmp_path / "shop.py").write_text(f"{app}\napp = stoker.App(notes)")
    (notes := tmp_path / "notes").write_text("old")
    os.utime(notes, (0, 0))
    assert load(tmp_path) == "old\n"
    notes.write_text("new")
    (tmp_path / "later").touch()
    assert ("new\n" if when == "True" else "has changed since this node") in load(tmp_path)
    assert notes.read_text() == "new"


def test_a_release_that_is_copied_in_during_the_first_import_is_refused(tmp_path):
    copy = "pathlib.Path(__file__).write_text('# The next release')"
    (tmp_path / "shop.py").write_text(f"import pathlib, stoker\n{copy}\napp = stoker.App('old')")
    assert "changed while the app was being imported" in load(tmp_path)


def test_a_file_that_the_import_keeps_open_to_append_is_read_from_disk(tmp_path):
    app = "import stoker\napp = stoker.App(open('seen').read())\nLOG = open('seen', 'a')"
    (tmp_path / "shop.py").write_text(app)
    for seen in "old", "new":
        (tmp_path / "seen").write_text(seen)
        assert load(tmp_path) == f"{seen}\n"
