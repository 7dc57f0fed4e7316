"""Test an app without a cluster: virtual time, scripted models, and a crash after every step."""

from stoker.testing.rehearsal import Rehearsal
from stoker.testing.scripts import ModelRequest, tool_call

__all__ = ["ModelRequest", "Rehearsal", "tool_call"]
