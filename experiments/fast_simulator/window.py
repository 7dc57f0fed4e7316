"""What a simulated step costs between two virtual times. It runs on any commit since 0.3.0.

    python experiments/fast_simulator/window.py FROM TO [--calls] bench SCENARIO --sim ...

It prints CPU time, or with `--calls` the exact number of Python calls by folder. `trace` is the
sum of the times at which steps ended, so it stays the same if a change alters no decision.
"""

import cProfile
import gc
import os
import pstats
import resource
import sys
import time
from collections import Counter

from stoker.cli.main import main
from stoker.control.controller import Controller


class Window:
    def __init__(self, from_s, to_s, profile):
        self.from_s, self.to_s, self.profile = from_s, to_s, profile
        self.steps, self.trace, self.began_s, self.collecting_s = 0, 0.0, 0.0, 0.0

    def on_step(self, now):
        if now < self.from_s:
            return
        if not self.steps:
            self.began_s = time.process_time()
            gc.callbacks.append(self.on_collection)
            if self.profile:
                self.profile.enable()
        self.steps, self.trace = self.steps + 1, self.trace + now
        if now > self.to_s:
            print(self.calls() if self.profile else self.cost(), flush=True)
            os._exit(0)

    def on_collection(self, phase, _):
        self.collecting_s += time.process_time() * (1 if phase == "stop" else -1)

    def cost(self):
        step_us = (time.process_time() - self.began_s) / self.steps * 1e6
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        return (
            f"{step_us:.0f} us a step, {self.collecting_s / self.steps * 1e6:.0f} of them "
            f"collecting; {self.steps} steps, {peak_mb} MB, trace {self.trace:.3f}"
        )

    def calls(self):
        self.profile.disable()
        folders = Counter()
        for (path, _, _), (_, calls, *_) in pstats.Stats(self.profile).stats.items():
            _, ours, name = path.rpartition("/src/stoker/")
            if path != "~":
                folders[name.rpartition("/")[0] if ours else "libraries"] += calls / self.steps
        parts = ", ".join(f"{name} {calls:.0f}" for name, calls in folders.most_common(20))
        return f"{folders.total():.0f} calls a step: {parts}"


def run(from_s, to_s, *words):
    window = Window(float(from_s), float(to_s), cProfile.Profile() if "--calls" in words else None)
    finish = Controller.on_finished

    def on_finished(controller, run, result, now):
        window.on_step(now)
        finish(controller, run, result, now)

    Controller.on_finished = on_finished
    sys.argv[1:] = [word for word in words if word != "--calls"]
    main()


if __name__ == "__main__":
    run(*sys.argv[1:])
