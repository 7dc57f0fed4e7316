"""Stand-in model servers, for benchmarks, tests and `stoker dev`."""
