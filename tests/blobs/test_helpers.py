"""The helper processes of a busy blob server."""

import errno
import shutil

import psutil
import pytest

from stoker.blobs.files import DiskFiles
from stoker.blobs.helpers import FILES_MIN, HelpedBatches
from stoker.blobs.names import name_blob
from stoker.blobs.store import Store


def helpers(folder):
    """An earlier test may have left a zombie, which has no command line."""
    children = [(each, each.as_dict(["cmdline"])) for each in psutil.Process().children()]
    return [each for each, found in children if str(folder) in (found["cmdline"] or ())]


def blobs(label, count=FILES_MIN):
    return {name_blob(n, label, b"%d" % n * 50_000): b"%d" % n * 50_000 for n in range(count)}


@pytest.fixture
def store(tmp_path):
    batches = HelpedBatches(files := DiskFiles(tmp_path), tmp_path)
    yield Store(files, 0, batches)
    batches.close_idle(0)
    assert not helpers(tmp_path)


def test_only_a_large_batch_starts_one_and_damage_is_still_noticed(store, tmp_path):
    store.write(few := blobs("few", FILES_MIN - 1))
    assert not helpers(tmp_path)
    store.write(many := blobs("many"))
    assert len(helpers(tmp_path)) == 1
    (tmp_path / (spoiled := many.popitem()[0])).write_bytes(b"rot")
    assert store.read([*few, *many, spoiled], background=True) == few | many
    assert store.damage_found == 1 and not list(tmp_path.glob("*/*.partial"))


def test_helpers_survey_a_large_store_as_it_starts(tmp_path, monkeypatch):
    monkeypatch.setattr("stoker.blobs.helpers.SURVEYED_ALONE", 0)
    for name, data in (held := {name_blob(n, "a", b"x"): b"x" for n in range(40)}).items():
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_bytes(data)
    (tmp_path / held.popitem()[0]).write_bytes(b"")
    (tmp_path / "0/stray").touch()
    (draft := tmp_path / "1/draft.partial").touch()
    again = Store(files := DiskFiles(tmp_path), 0, HelpedBatches(files, tmp_path))
    assert sorted(again.names()) == sorted(held) and again.damage_found == 1
    assert not draft.exists() and not helpers(tmp_path)


def test_a_write_whose_helper_fails_or_dies_is_not_confirmed_and_the_next_works(store, tmp_path):
    store.write(blobs("first"))
    shutil.rmtree(tmp_path / "3")
    with pytest.raises(OSError, match="No such file") as failure:
        store.write(second := blobs("second"))
    assert failure.value.errno == errno.ENOENT and store.lacking(second) == [*second]
    store.write(second)
    helpers(tmp_path)[0].kill()
    with pytest.raises(ConnectionError):
        store.write(third := blobs("third"))
    assert store.lacking(third) == [*third] and not list(tmp_path.glob("*/*.partial"))
    store.write(third)
    assert Store(DiskFiles(tmp_path), 0).read([*second, *third]) == second | third
