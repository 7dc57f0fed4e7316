"""Find a policy by its name."""

from inspect import signature
from pkgutil import resolve_name

from stoker.errors import ConfigError
from stoker.policy.interface import Policy

BUILT_IN = {
    "aware": "stoker.policy.default.policy:POLICY",
    "blind": "stoker.policy.baselines:BLIND",
    "sticky": "stoker.policy.baselines:STICKY",
}


def load_policy(name: str) -> Policy:
    """`name` is a built-in policy's, or `module:attribute`."""
    if name not in BUILT_IN and ":" not in name:
        raise ConfigError(f"unknown policy {name!r}: use {', '.join(BUILT_IN)} or module:attribute")
    try:
        policy: Policy = resolve_name(BUILT_IN.get(name, name))
    except (ImportError, AttributeError, ValueError) as error:
        raise ConfigError(f"cannot load the policy {name!r}: {error}") from error
    parts = ("dispatcher", "scheduler", "planner")
    if isinstance(policy, type) or not all(callable(getattr(policy, p, None)) for p in parts):
        raise ConfigError(f"{name!r} is not a policy: make one with stoker.policy.base.Parts")
    admit = getattr(getattr(policy, "dispatcher_class", None), "admit", None)
    if admit and len(signature(admit).parameters) == 4:
        raise ConfigError(f"{name!r}: make its hook `admit(self, tenant, root, waited_s, now)`")
    return policy
