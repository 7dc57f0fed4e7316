# Learning what work costs

## The problem

Placement, pacing and the gate all price work in seconds, and no engine says what a step or a prefill costs. A controller sees only each request's
time and its counts of tokens. The prototype's least-squares fit once learnt a negative speed, and that server then drew all the work.

## The design

An extended Kalman filter runs on the logarithms of nine coefficients, so none can turn negative. One of them, `stall`, is the share of a prefill that decoding
requests wait for. It lets one model cover both kinds of engine. The filter takes at most one request a tick, off every step's path.

One server of `gpu-trace` in the rig, after 1,500 s, in milliseconds:

| | step | decoder | a k of context | a k of prefill | a k before it | request | request, a k | text, a k | stall |
|---|---|---|---|---|---|---|---|---|---|
| true | 5.5 | 0.095 | 0.0114 | 9.3 | 0.59 | 2.2, and 4.6 in the front end | 0.19 | 0.6 | 1 |
| learnt | 5.2 | 0.089 | 0.0116 | 9.7 | 0.63 | 4.8 | 0.15 | 0.48 | 0.94 |

On lane engines `stall` falls to 0.05 to 0.3. On batched fan-outs the coefficients are less well told apart, and only their sum is right.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| Slices grew to 2 s, and `gpu-trace` had a p99 of 6.9 in place of 6.2 | Tokenising and loads from the host tier were learnt as the cost of a request, which sizes slices | Tokenising has its own coefficient. First slices, refreshes and long-idle contexts teach nothing |
| On real vLLM, a backlog of 170 s on an idle server, and brief turns that took a minute | Prompts of 50 tokens are mostly the chat template, so every prompt was taken for four times its size. The prefill that was "owed" then only grew | Bytes and tokens are summed, so long prompts count most. No more can be owed than the unanswered requests need |
| Healthy lane servers were shunned for good after an overload | Waits were learnt as slowness | A server's pace is the quickest fifth of its last 24 requests, and a slow request moves the fit half as far as a quick one |

No stand-in has a chat template, so only the real server could show the second.

Waiting for learnt costs before slicing looked safe, and was undone. On a server that is overloaded from its first second, slices are the only requests that do not wait, and so the only ones to learn from.

## What is left

In a long overload the fit still drifts: the fixed cost of a request reached four times its true value at 1.2 times the load of `gpu-trace`.
