# Sound sessions park on an overloaded machine

**Found by** the audit, with nine jobs at once and a load of about 60 on 32 cores.

**How it showed.** `thinkers` (seed 855868801) had eight wrong endings, and `lost_workers` one. Those that I read were parked with "no worker process would start and last". Both jobs had held an hour before, with seven jobs at once.

**Cause, from reading.** `host/execution/remote.py` parks a run that loses several workers at one step for no known reason. Starved workers probably look like that. I did not confirm it from the hosts' logs, tried no fix, and wrote no test.

In both crowded runs, `neighbours` also had 6 of 144 steps late, at up to 3.8x, with every sandbox down. It held on a quieter machine. The same figures twice suggest more than noise.

`lost_workers` then failed the same check on a quiet machine, where `thinkers` held. I did not read that log. So load is not the only cause, and a commit after 1611b54, on which both held, may be to blame.
