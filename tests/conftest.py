"""Fixtures that every part's tests may use."""

import asyncio
import gc
import inspect
import os
import traceback
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from stoker.containment import LOG_MARK, InternalErrors
from stoker.errors import ConfigError
from stoker.ledger.binary import find_etcd
from tests.invariants import check_hosts_invariants
from tests.needs import cannot_run

settings.register_profile(
    "seeded", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")


@pytest.fixture(autouse=True, scope="module")
def swept_heap():
    """Some of what `own_heap` froze has become garbage since."""
    gc.unfreeze()
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True)
def own_heap():
    """A collection of what other tests have left can take a second, and runs their finalizers.
    It must not fall inside a test, where it would count against that test's limits."""
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True)
def hosts_check_their_invariants(monkeypatch):
    check_hosts_invariants(monkeypatch.setattr)


@pytest.fixture(autouse=True)
def internal_errors(request, monkeypatch):
    """A node survives an error in its own code, but the test fails, whether the node ran in this
    process or left a log. A test that plants an error takes it out of this list."""
    errors, report = [], InternalErrors.report
    folder = request.getfixturevalue("tmp_path") if "tmp_path" in request.fixturenames else None

    def noting(self, *args):
        errors.append(traceback.format_exc())
        return report(self, *args)

    monkeypatch.setattr(InternalErrors, "report", noting)
    yield errors
    for parent, _, names in os.walk(folder) if folder else ():
        for path in (Path(parent, name) for name in names if name.endswith(".log")):
            with suppress(OSError):
                if path.is_file() and LOG_MARK in (text := path.read_text(errors="replace")):
                    errors.append(text[text.index(LOG_MARK) :][:3000])
    assert not errors, errors[0]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """Each etcd leaves over 100 MB, so a whole run would need gigabytes. Files that large are
    deleted when their test has ended, and logs are kept."""
    folder = (item.funcargs or {}).get("tmp_path")
    try:
        return (yield)
    finally:
        for parent, _, names in os.walk(folder) if folder else ():
            for path in (Path(parent, name) for name in names if not name.endswith(".log")):
                with suppress(OSError):
                    if path.lstat().st_size > 1 << 20:
                        path.unlink()


@pytest.fixture(scope="session")
def etcd():
    """The etcd program's path."""
    try:
        return find_etcd()
    except ConfigError as error:
        cannot_run(str(error))


@pytest.fixture(scope="session")
def until():
    """`await until(check)` polls a plain or async function, and returns its first true value."""

    async def wait(check, timeout_s=60):
        async with asyncio.timeout(timeout_s):
            while True:
                value = check()
                if value := await value if inspect.isawaitable(value) else value:
                    return value
                await asyncio.sleep(0.02)

    return wait


LONG = (
    "test_the_promises_hold_through_random_faults",
    "test_the_promises_hold_while_agents_lag",
    "test_no_late_copy_opens_a_session_or_reaches_a_later_one",
)
"""These take minutes, and would otherwise run last, while the other workers stood idle."""


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Each worker begins with an equal stretch of the list. The long tests head the first few."""
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long = [item for item in items if getattr(item, "originalname", "") in LONG]
    stretch = len(items) // workers
    for item in long:
        items.remove(item)
    for number, item in enumerate(long):
        items.insert(number * stretch, item)
