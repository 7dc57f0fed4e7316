"""The production nodes on a virtual clock, network and ledger, repeatable from a seed."""

from stoker.sim.cluster import SimCluster, layout
from stoker.sim.loop import SimulationError, current_node, run
from stoker.sim.network import Weather

__all__ = ["SimCluster", "SimulationError", "Weather", "current_node", "layout", "run"]
