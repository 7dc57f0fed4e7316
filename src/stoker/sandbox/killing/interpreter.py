"""The interpreter for helpers that need only the standard library."""

import os
import sys

PYTHON = os.path.realpath(vars(sys)["_base_executable"])
"""Not the virtual environment's, which may be deleted with its release."""
