"""Open bugs of frameworks' fallback models."""

import pytest

from tests.integrations import conftest, test_replays

play = conftest.play


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one limit covers wait and reply")
def test_a_fallback_with_no_timeout_is_used_after_a_minute(play, monkeypatch):
    check = test_replays.test_a_fallback_is_used_while_the_first_pool_has_no_server
    check(play, monkeypatch, {}, {}, 60)
