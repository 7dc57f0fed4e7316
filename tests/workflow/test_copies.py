"""A node's copies of code."""

import os

import pytest

from stoker.workflow import copies
from stoker.workflow.filestore import FileStore


@pytest.mark.parametrize("mode", [os.O_RDWR, os.O_RDONLY])
def test_a_package_is_walked_once_even_if_it_cannot_be_stored(tmp_path, monkeypatch, mode):
    (package := tmp_path / "library").mkdir()
    names = ["__init__", *(f"part{number}" for number in range(20))]
    for name in names:
        (package / f"{name}.py").touch()
    walked, scandir = [], os.scandir
    with open(os.open(tmp_path / "store", mode | os.O_CREAT)) as file, monkeypatch.context() as m:
        m.setattr(os, "scandir", lambda folder: walked.append(folder) or scandir(folder))
        kept = copies.Copies(FileStore(file.fileno()))
        for name in names:
            kept.take_with_package(str(package / f"{name}.py"), f"library.{name}")
    assert walked == [str(package)]
