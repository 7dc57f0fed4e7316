"""Replacing an instance node's process in place, unseen by the other nodes.

`predecessor` is the new process's account of the old one, and `successor` the old one's of the
new. `relay` connects them to their node, and `line` to each other.
"""
