import pytest

from tests.sim.test_grace import grace  # noqa: F401
from tests.sim.trial import run_trial


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is still there after 8 s")
def test_a_revocation_leaves_the_ledger_soon_after_its_session_ends():
    assert "leak" not in run_trial(3002).violations
