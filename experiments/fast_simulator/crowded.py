"""A simulator whose messages and commits take as long as on a crowded machine.

    python experiments/fast_simulator/crowded.py bench SCENARIO --sim ...

journal/gpu-curves.md compares it with real processes.
"""

from functools import partial

from stoker.cli.main import main
from stoker.sim import cluster
from stoker.sim.network import Weather

if __name__ == "__main__":
    cluster.Weather = partial(Weather, latency_s=0.001, commit_s=0.006)
    main()
