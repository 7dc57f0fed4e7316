# An old session got new refusals from its sandbox, and never got new fixes

**Found by** a tester of upgrades, and a code review.

**How it showed.** A session of 0.3.0 kept `time.time_ns()` in a `float` field. After the upgrade every call on its object failed with
`BadRequest`, although the changelog said that such sessions keep the old rule. The opposite fault was in the docs: a session that
restarts every day for a year kept every bug of the release that opened it.

**Cause.** The rules were looked up on the agent's loop. A sandbox has no such loop, and nothing told it the session's rules. And the rules
were recorded only in `Opened`.

**Fix.** `workflow/rules.py` answers "which rules?" in one place, for agents and tools alike. `Invoke` carries them. `Restarted` records the
rules of the next run, and the rules by which its arguments were encoded, since those are decoded once more under the old ones.

Only a restart of the first agent changes the rules. A child that restarts has a parent whose journal is still to be replayed, and values
would then cross between two sets of rules.

A sandbox still writes a model's non-text bytes for a session of rules 1. Following those rules to the letter would have turned a working
call back into an error, and a tool's result cannot change a replay.

**Mixed clusters.** Two ways were weighed for the upgrade from format 2.

| Option | Outcome |
|---|---|
| Each node says in the directory which rules and formats it knows, and hosts use the newest that all live nodes know | Not built. A node that is away counts as absent and then comes back old, and an old host that folds a history drops the fields that it does not know. Each new stored field would need its own switch |
| **Raise the protocol, and store heads in format 3** | Chosen. Nodes of the two releases refuse each other. An old host stops with "upgrade Stoker" as soon as a new one has taken a shard |

**Cost.** The upgrade from format 2 is not rolling: stop every node but the ledger's members, as for the upgrade from 0.3.0. Sessions pause
for that long and lose nothing. There is no way back but a backup.

**Tests.** `tests/formats/test_rules.py`. Before any of this, the last release of format 2 recorded `odd-2.json` and `snapshots-2.json`, which
`test_odd_sessions.py` and `test_old_snapshots.py` carry on. The first recording of `odd-2.json` held a session that had already failed on its own
annotations, so a fixture is worth only as much as the test that reads it back on the release that wrote it.
