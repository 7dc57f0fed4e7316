"""Three ways to start tool workers: what each costs, and whether import-time state is shared.

    python experiments/worker_start/compare.py

The app opens a file when it is imported, as apps open connections, and each worker reads a line.
Workers that share the open file take each other's data.
"""

import importlib
import os
import subprocess
import sys
import time

import psutil

WORKERS = 16


def import_runtime():
    importlib.import_module("stoker.sandbox.worker.calls")


def import_app():
    return open(__file__, "rb", buffering=0)


def work(connection):
    os.write(1, b"%d\n" % connection.readline().startswith(b'"""Three'))
    os.read(0, 1)
    os._exit(0)


def serve(way):
    if way != "fresh":
        import_runtime()
    connection = import_app() if way == "fork after the app" else None
    os.write(1, b"warm\n")
    for _ in range(WORKERS):
        if os.fork() == 0:
            if way == "fresh":
                os.execv(sys.executable, [sys.executable, __file__, "worker"])
            work(connection or import_app())
    for _ in range(WORKERS):
        os.wait()


def measure(way):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with psutil.Popen([sys.executable, __file__, way], **pipes) as server:
        server.stdout.readline()
        began = time.perf_counter()
        right = sum(int(server.stdout.readline()) for _ in range(WORKERS))
        took_s, workers = time.perf_counter() - began, server.children()
        cpu_ms = sum(sum(each.cpu_times()[:2]) for each in workers) * 1000 / WORKERS
        memory_mb = sum(each.memory_full_info().pss for each in workers) / 1e6 / WORKERS
    print(
        f"{way:20} {took_s:5.2f} s for {WORKERS}; each {cpu_ms:4.0f} ms of CPU and "
        f"{memory_mb:4.1f} MB; {right} read their own data"
    )


if __name__ == "__main__":
    if sys.argv[1:] == ["worker"]:
        import_runtime()
        work(import_app())
    elif sys.argv[1:]:
        serve(sys.argv[1])
    else:
        for way in ("fresh", "fork before the app", "fork after the app"):
            measure(way)
