"""The beat of the wall clock on which busy hosts commit.

A result that reaches such a host between two beats only waits there. So busy nodes send theirs
together, just before a beat, and every process on the way wakes once for all of them. Clocks that
disagree cost a step at most one beat.
"""

BEAT_S = 0.01
"""At the cluster's speed 1."""
