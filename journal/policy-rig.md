# A rig for policies

One run of `--sim` takes many minutes, which is too slow for trying ideas for a policy. Its profile is flat: agents, hosts, storage and
the virtual network take most of it, and the policy at most a seventh. An earlier trial that skipped the checking of values saved under a third.
So the rig leaves those parts out, and does not try to speed them up.

A script had shown that this works, but it had its own controller and its own figures, and no admission or `lane` engines. The rig keeps the real
`Switchboard`, `Controller`, `Overview`, users, records and analysis, so changes to them reach it. Only the host is imitated, in `bench/rig/hosts.py`
and `sessions.py`. A message is a few bytes that claim a whole message's length, so the real transcripts work with no text.

## Agreement

All figures are simulated, on seed 4401 with `run.drain_s=1500`, one run each, on a shared machine. Cells are slowdown p50 / slowdown p99 / short
steps p99 / thousand turns an hour at full scale / prefill ratio.

| case | `--sim` | `--rig` | CPU seconds |
|---|---|---|---|
| `gpu-trace`, scale 0.04, `sticky` | 1.83 / 9.33 / 2.31 / 91.1 / 1.12 | 1.86 / 8.41 / 2.19 / 90.7 / 1.12 | 214 and 29 |
| `gpu-trace`, 0.02, `aware` | 2.74 / 44.8 / 1.32 / 81.0 / 1.70 | 2.66 / 34.4 / 1.32 / 83.2 / 1.78 | 302 and 47 |
| `gpu-trace`, 0.02, a trial policy that slices prefills finely | 3.78 / 15.8 / 2.92 / 79.9 / 1.40 | 3.66 / 16.7 / 2.78 / 80.0 / 1.33 | 336 and 63 |
| `gpu-prefixes`, 0.01, `sticky --cap 12000` | 5.47 / 14.6 / 4.59 / 116 / 1.75 | 5.45 / 14.9 / 4.64 / 115 / 1.74 | 133 and 17 |
| `peak`, 0.01, `aware` | 1.01 / 1.04 / 2.37 / 77.2 / 1.36 | 1.01 / 1.04 / 2.33 / 77.2 / 1.36 | 382 and 85 |

The rig is 4.5 to 7.7 times as fast. Its slowdown p99 is up to 23% off, and its other figures about 5% at most. That p99 rests on 5 to 20 turns: a commit of 9 ms
in place of 10 moved the first row's from 8.41 to 8.62, and its slowest turns' median floor from 1.1 s to 3.2. One seed cannot tell noise from bias.
The fan-out scenarios were timed only at scale 0.01, so expect `peak` under `aware` to take several minutes at 0.04.

Under `aware` on the trace, the slowest 1% lose 83% of their time at admission.

## Wrong guesses

A test gives one dispatcher to both the rig and the simulator, and compares what it is told. It found two mistakes in my imitation. A host
gives up a session's sandbox when a turn ends with no live object, and a session that opens with no request has a turn with no agent.
