"""Kills that the kernel carries out, so that they happen even while the node is paused."""
