"""The present form of a snapshot: one graph, written and read without running the app's code."""
