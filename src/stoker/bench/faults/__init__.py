"""Faults on real processes: signals, cut networks, and lost or full disks."""

from stoker.bench.faults.injector import Injector
from stoker.bench.faults.privacy import enter_own_namespaces

__all__ = ["Injector", "enter_own_namespaces"]
