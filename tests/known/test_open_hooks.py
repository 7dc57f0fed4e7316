"""Open bugs of Pydantic AI's hooks."""

from typing import Annotated

import pytest
from pydantic import PlainValidator

from tests.integrations.test_hooks import hooked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its validator would alter it again")
def test_a_hook_changes_a_list_that_a_plain_validator_has_made(rehearse):
    def total(cents: Annotated[list[int], PlainValidator(lambda it: [100 * n for n in it])]) -> int:
        return sum(cents)

    session = hooked(rehearse, total, {"cents": [1]}, lambda given: given["cents"].append(5))
    assert session.calls == ["coder", "total", "coder"]
