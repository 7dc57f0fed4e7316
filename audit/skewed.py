"""`python -m audit.skewed SECONDS ARGUMENTS` runs a Stoker command on a wrong wall clock."""

import runpy
import sys
import time

_SKEW_S = float(sys.argv.pop(1))
time.time = lambda: time.clock_gettime(time.CLOCK_REALTIME) + _SKEW_S
runpy.run_module("stoker", run_name="__main__")
