# Compiling the simulator

## The problem

A simulated step makes about 600 calls of Python functions, and no function has more than 4% of the time ([fast-simulator.md](fast-simulator.md)). The source passes strict mypy, so
mypyc can compile much of it as it stands. I expected twice the speed in the compiled parts, which are about half of a run.

## What was tried

`experiments/compiled_sim/build.py` compiles a copy of the policy, the host's core and storage, and the controllers. The run is
`stoker bench gpu-peak --sim --scale 0.04 --set run.warmup_s=300 --set run.measure_s=30 --set run.drain_s=0 --set 'load.bursts=[]'`.
These three ran once each, by turns on one core of a busy machine, on `5111cc0`:

| | CPU time, s |
|---|---|
| Python 3.11 | 52.7 |
| Python 3.11, with those packages under mypyc (`CFLAGS=-O1`) | 54.0 |
| Python 3.14 | 49.3 |

The compiled run's `turns.jsonl` was the same, byte for byte. Cython, with the stand-ins and the virtual loop compiled too, had not finished after 80 s, when an interpreted run beside it took 70.

## Why nothing was gained

I did not profile the compiled code, so these are likely causes and not measured ones. The files that define events, effects and the host's state use `msgspec.Struct`, and stayed interpreted. Compiled code reaches their
attributes by a general lookup, where Python 3.11 specialises it. A compiled dataclass still has an interpreted `__init__`. And compiling removes no cache miss.

## Why it is not shipped

It gains nothing, takes about five CPU-minutes to build, and changes what correct code does. `KeyedHeap` tells a live entry from a stale one by the identity of a tuple. mypyc unboxes tuples, so every entry looked stale and the heap
ran empty. My first guess was that it took an empty queue for true, and that was wrong. It also enforces `cast`, and cannot load a generic dataclass. The script works round each of these in its copy.
