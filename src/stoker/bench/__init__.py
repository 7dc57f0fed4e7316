"""`stoker bench`: plays a scenario, checks every answer and promise, and reports the figures."""
