"""What a test does where the machine lacks something that it needs."""

import os
import shutil

import pytest


def cannot_run(reason):
    """Under CI a test that cannot run fails, so that no fault goes untested in silence."""
    (pytest.fail if os.environ.get("CI") else pytest.skip)(reason)


def require_bubblewrap():
    if not shutil.which("bwrap"):
        cannot_run("it needs bubblewrap")
