"""Many runs: load sweeps, the search for capacity, and the chart of their results."""
