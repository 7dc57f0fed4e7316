"""An instance that has restarted gets no step until the loss of its last incarnation is handled."""

from random import Random

from stoker.host.core.fleet import FleetHealth
from stoker.membership import EnrolledNode
from stoker.policy.interface import Setting
from stoker.policy.registry import load_policy
from stoker.protocol.signals import Instance, Load
from stoker.protocol.steps import Report


def test_a_step_on_a_new_incarnation_is_not_taken_for_lost_with_the_old_one():
    fleet = FleetHealth(load_policy("aware").dispatcher(Setting("host", Random(0), 1.0, {})))

    def start(incarnation):
        node = EnrolledNode("n", "instances", "n:1", incarnation, (Instance("m", "llm", 4),))
        fleet.on_membership({"n": node}, frozenset(), 0.0)
        fleet.on_report("n:1", Report(node="n", incarnation=incarnation, loads=[Load("m")]), 0.0)

    start("first")
    assert fleet.serves("llm")
    start("second")
    assert not fleet.serves("llm")
    assert fleet.take_lost(0.0) == {"m"}
    start("second")
    assert fleet.serves("llm") and not fleet.take_lost(0.0)
