import subprocess
import sys

import pytest

SCRIPT = """
import os
from stoker.cluster.nodes.runtime import raise_file_limit
before = os.listdir("/proc/self/fd")
raise_file_limit()
assert os.listdir("/proc/self/fd") == before
print(open("/proc/self/status").read().partition("FDSize:")[2].split()[0])
"""


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_the_table_of_files_grows_at_the_start_and_keeps_no_file():
    assert int(subprocess.check_output([sys.executable, "-c", SCRIPT])) >= 1024
