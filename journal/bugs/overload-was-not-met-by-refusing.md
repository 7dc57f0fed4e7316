# Overload was met by holding admitted turns, and not by refusing

**Who found it.** The policy's benchmarks, and a review of them against the fifth promise.

**How it showed.** At twice the load, short steps took up to 11 times their service time at p99, and admitted turns stood still for up to 54 minutes. `launch-day` and `saturated` missed 3x too.

**Cause.** Admission aimed only at the lowest slowdown. It put tickets in one line with held turns, and admitted an old ticket whenever the *running* agents were under the limit. The new turn was then held, so it never counted. On `gpu-peak` this piled up five times the limit. Turns that could not be held passed that pile, and kept the pool over its limit.

**Fix.** Held agents now count against a ceiling of 1.4 times the limit. The global controller keeps account of the late short steps of each pool's users, and lowers the ceiling to 0.85 as the account is overdrawn. Old tickets and stalled turns lower it too. [The design's journal](../policy-strain.md) has the options, the wrong guesses and every run.

**Cost.** New sessions wait longer at admission. `launch-day` serves 18% fewer steps, and its slowdown is five times as high. Of five usual loads, only `shared-prefixes` changed, since it is at the edge of 3x. [The figures of that time](../policy-figures-before-0.6.0.md#short-steps-in-overload) have the figures.

**Test.** `tests/policy/test_overload.py`.
