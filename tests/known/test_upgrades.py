"""Open bugs of sessions that began on an earlier release."""

import pytest

from stoker.protocol.outcomes import Status
from stoker.workflow.calls import Parked
from tests.workflow.driver import Driver
from tests.workflow.hosting import finish, out
from tests.workflow.test_earlier_rules import CLEAN_UP
from tests.workflow.test_receives import agent


@pytest.mark.xfail(strict=True, raises=Parked, reason="today's loop does not cancel that call")
def test_a_clean_up_goes_on_after_its_first_release_cancelled_a_background_call():
    d = Driver(agent(CLEAN_UP.format("create_task(pipeline())"))[0], rules=3, confirmed=True)
    d.stop()
    d.answer(out(d)["build"], status=Status.CANCELLED)
    assert "last" in finish(d)
