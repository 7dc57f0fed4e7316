# Noticing that an instance has become slow, and that it has recovered

**A model server that becomes five times slower is now avoided after 11 to 14 s, where it took 43 to 45. It is trusted again after 5 to 8 s, where it was not in 210.** A sandbox is trusted again after 1 to 28 s, where it took 165 s or more. Noticing a slow sandbox is no sooner under `peak`, and the sessions that are bound to it still lose their time. Those figures are simulated.

## The problem

A study on real processes found that a slow instance took 15 to 40 s to avoid, and that a recovered sandbox had 2% of its share 150 s later. Both paces were means, and three things made them late.

- A model server learnt from one reply every 2 s, and its pace was the fifth quickest of 24. So a change needed 20 lessons, or 40 s.
- A sandbox's pace was a mean of 400 runs, and a slow one got one in 50 of its share of tools.
- A slow model server got one new chat every five minutes from each host. By the code it then offered that chat to a peer at once, as it does every step, so its pace never changed.

## The measurement

The fault `slow` makes a stand-in take five times as long. `benchmarks/slow_instances.py` plays it for 120 s in the rig, on `peak` at 0.03, which has 12 model servers and 8 sandboxes. It times the victim's share of starts. Each cell has seeds 1 and 2, on which I also chose the design. The last sandbox row adds seeds 3 and 4.

| Model server | Avoided after, s | Trusted after, s | Steps that ran slowly | Slowdown, p99 |
|---|---|---|---|---|
| Before | 43, 45 | not in 210, twice | 204, 222 | 1.12, 1.15 |
| Every reply is compared, and the server asks for probes when it is idle | 9, 13 | 10, **101** | 82, 105 | 1.07, 1.06 |
| It asks for probes beside the steps that it has | 11, 14 | 5, 8 | 97, 124 | 1.09, 1.06 |

| Sandbox | Marked slow after, s | Trusted after, s | Slowdown, p99 |
|---|---|---|---|
| Before | not recorded | not in 210, 165 | 1.36, 1.37 |
| A CUSUM test on every run | 39 | 48, 22 | 1.36, 1.36 |
| One run of each session counts | 40, 7 | **173**, 29 | 1.36, 1.36 |
| Only tools are probes, and they need only a free slot | 40, 7, 3, 45 | 28, 11, 7, 1 | 1.36, 1.36, 1.30, 1.34 |

The limit for a model server is about 9 s: the median reply takes 1.8 s, and five times that to show. For a sandbox it depends on what runs there. A test takes 14 s, so it cannot be called late before 28 s.

## The design

**A change is found apart from the mean, and then the mean starts again.** The mean stays, since only many samples can show an instance that is 30% slow.

- **A model server** compares every reply with what the pool's costs predict. Six in a row at over twice its pace, or two at under half, replace what it knew. Waiting can make a reply slow, and nothing can make it quick.
- **A sandbox** looks at each run at twice its expected time, and at half of it, and asks only whether it has ended. Fixed times keep the longest runs from being overrated. A CUSUM test weighs the answers by how often each is seen with no change. So even tools need 3 runs, and heavy-tailed ones about 10.
- **A slow instance asks for its own probes,** in its load report. That needs no count of the hosts. It asks for one after 2 s, and then more rarely, by a tenth of the time that it has been slow. Each quick probe doubles the number.

The global controller now compares paces in every round, and not every 2 s.

## What failed

- **Probing only an idle server.** One reply of several thousand tokens kept the victim busy for 100 s after it had recovered.
- **Counting every run.** It gave three false alarms in 760 s on eight sandboxes. A session's agents begin their tests together, and a session with slow tests makes a dozen late runs at once. With one run of each session there was one in the next four runs of that length, and none in four more.
- **Counting methods as probes.** A host expects of a session's method what it took before, on the same sandbox. So a sandbox's own sessions say little about it, and they used up the probes. Tools run anywhere, which anchors what is expected of them.
- **Probes that needed room.** Tools avoid a sandbox that is over 60% full, and a slow one fills with its own tests.

## On real processes

Three servers and three sandboxes served 150 agents, whose steps took 0.5 s. One instance became five times slower for 30 s. The figure is the p99 of a step's time over its need, which is 1.3 when all is well.

| | First 15 s | Last 15 s |
|---|---|---|
| A sandbox, in the earlier study | 5.5, 5.6 | 1.3, 1.3 |
| A sandbox, now | 4.9 | 1.3 |
| A model server, in the earlier study | 5.3 | 5.2 |
| A model server, comparing only replies of 20 tokens or more | 5.5 | **5.6** |
| A model server, now | 5.6, 5.5, 4.1 | 1.3, 1.3, 1.3 |

That mock's replies have only a few tokens, and I had left all such replies out as too noisy. They now count where most replies are as short. The slow server still ran 66 to 276 steps in the first half, which is far more than six, and I did not trace why.

## What it costs elsewhere

These have no fault. Each is one run of 1,200 s in the rig, before and after, on seeds that I had not used.

| | Slowdown, p99 | Short steps, p99 |
|---|---|---|
| `varied/slow-instances`, where a tenth are always slow | 1.014, **1.035** | 1.59, 1.60 |
| `gpu-prefixes`, which has a server that is always slow | 6.21, 6.20 | 1.49, 1.57 |
| The same with a store and prices | 4.95, 4.79 | 1.89, 1.89 |
| `gpu-trace`, two seeds | the same to the last digit | the same |

No model server was marked slow in error, and one sandbox was, once. The probes of an instance that stays slow cost the first row 2%.

## What stands in the way

**The p99 of 1.36 is that of the sessions whose objects are on the slow sandbox.** They stay until their turn ends. Moving one means holding its agents' calls until the longest running one has ended, which on that sandbox is minutes, and a false alarm would then be dear. I did not build it.

In an app that has only methods, a slow sandbox gets no probes. It is used again when the others are that many times as full, as before.
