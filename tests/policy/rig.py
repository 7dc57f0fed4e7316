"""Builders for the policy tests."""

from random import Random

from stoker.policy.interface import (
    Job,
    Setting,
)
from stoker.policy.registry import load_policy
from stoker.protocol.outcomes import OutcomeStatus, Result, Timing
from stoker.protocol.signals import Hint
from stoker.protocol.transcript import Transcript

AWARE = load_policy("aware")
WRAPPING = 30


def setting(speed=1.0, **options):
    return Setting("node", Random(0), speed, options)


def message(label, tokens):
    return str(label).encode().ljust(WRAPPING + 4 * tokens, b".")


def chat(*parts):
    """Each part is a label and a number of tokens."""
    return Transcript(message(*part) for part in parts)


def ok(service_s=0.0, instance="", **timing):
    return Result(OutcomeStatus.OK, b"", Timing(instance, service_s=service_s, **timing))


def tool_job(expected_s, now=0.0, slack_s=0.0, movable=False, session="session", name="tool"):
    return Job("key", session, name, Hint(expected_s, slack_s), now, movable)
