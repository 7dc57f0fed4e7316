"""Plays faults on real processes and real etcd, and judges the run by the benchmark's checkers."""

import json
import subprocess
import sys
from pathlib import Path

SCENARIO = Path(__file__).with_name("short.toml")
EVERY = 99
AFTER_LAST_S = 4


def fault(at_s, do, target=None, for_s=3, count=1):
    keys = {"at_s": at_s, "do": do, "target": target, "for_s": for_s, "count": count}
    return {key: value for key, value in keys.items() if value is not None}


def inline_table(table):
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items()) + "}"


def play(out, *faults, sets=(), seed=1):
    """Turns go on being asked after the last fault is undone, and every one must be answered."""
    measure_s = max(each["at_s"] + each["for_s"] for each in faults) + AFTER_LAST_S
    sets = [f"faults=[{', '.join(map(inline_table, faults))}]", f"run.measure_s={measure_s}", *sets]
    command = [sys.executable, "-m", "stoker", "bench", SCENARIO, f"--out={out}", f"--seed={seed}"]
    done = subprocess.run([*command, *(f"--set={each}" for each in sets)], capture_output=True)
    assert (out / "report.json").exists(), done.stderr.decode()
    report = json.loads((out / "report.json").read_text())
    turns = report["turns"]
    assert not any(report["violations"].values()), report["violation_examples"]
    assert not report["errors"], report["errors"]
    assert all("behind the clock" in why for why in report["invalid"]), report["invalid"]
    assert turns["finished"] == turns["asked"] > 0 == turns["wrong"], turns
    struck = [each["do"] for each in report["faults"] if each["victims"]]
    assert sorted(struck) == sorted(f["do"] for f in faults if f["do"] != "drop-cache"), struck
    log = report["log"] = "".join(path.read_text() for path in out.glob("run-*/logs/*.log"))
    assert "Traceback" not in log, log[log.find("Traceback") :][:3000]
    return report
