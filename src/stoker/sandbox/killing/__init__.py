"""Kills that the kernel carries out, so that they happen even while the node is paused.

The lease watchdog's process loads this package by itself, on the standard library alone. So the
modules that it needs import each other by relative names, and nothing else of Stoker.
"""
