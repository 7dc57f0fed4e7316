# Newer work could starve five more queues

**Who found it.** Property tests, which put one waiting item under an endless random stream of other work, and a reading of each queue. The audit's `door` had shown the last row.

| Queue | How it showed, and why | Fix |
|---|---|---|
| Tickets | Sessions that used other sets of pools, or whose tenants went first, took every place. Tickets were ordered only within one entrance | The oldest ticket takes turns with sessions that are over 30 s newer |
| A host that is short of CPU | New sessions took each place before the refused ones came back | The same |
| A host's or worker's time | Each new tenant or bulk session started at the floor, which never rose while they kept coming. One that had used a quantum never ran again | The floor rises with the service of those that leave |
| Slots | Long calls that never ended held half a share, and the next waited for ever while short calls passed it | When none has started for a minute, one more does. A first call may then try a kept slot, but not the last |
| Cold prompts | Under a stream of young turns, each slice yielded for 8 s, and the prompts behind waited for up to 12 minutes | After 150 s a prompt yields no more, and nothing newer passes it |
| A small tenant beside a crowd | Only one of its tickets went first, and the rest were sent away for as long as the crowd's. Three crowds did not count as one | Its tickets come back soon, and the eight largest crowds count together |

The budget of bytes in flight passed its test unchanged.

**Cost.** A pool can pass its limit by one session for each one that was admitted out of order. Calls that never end can take their tenant's whole share from its short calls, but for the kept slots.

**Test.** `tests/policy/test_admission.py`, `tests/policy/test_starvation.py`, `tests/execution/test_fair_queue.py`, `tests/host/test_overload.py` and `tests/api/test_budget.py`.
