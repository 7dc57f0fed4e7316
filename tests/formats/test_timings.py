"""An agent may emit a future's `timing`, so its fields are fixed for each of the rules."""

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Timing
from stoker.protocol.outputs import split_output
from tests.workflow.driver import Driver, echo

RELEASED = (
    "Timing(instance='a', queued_s=1.5, service_s=0.0, recompute_s=0.0, prompt_tokens=0, "
    "cached_tokens=-1, output_tokens=0, moves=0, gated_s=0.0, attempts=1)"
)
RELEASED_JSON = ["a", 1.5, 0.0, 0.0, 0, -1, 0, 0, 0.0, 1]


@pytest.mark.parametrize("rules", [1, 2, 3])
def test_a_timing_is_emitted_as_its_sessions_release_wrote_it(rules):
    async def main():
        await (call := echo())
        await stoker.emit([call.timing, repr(call.timing)])

    d = Driver(main, rules=rules)
    d.answer(0, timing=Timing("a", 1.5, warmed_s=1.0))
    newest = [[*RELEASED_JSON, 1.0], RELEASED[:-1] + ", warmed_s=1.0)"]
    expected = newest if rules == 3 else [RELEASED_JSON, RELEASED]
    assert msgspec.json.decode(split_output(d.out[1].args)[0]) == expected
