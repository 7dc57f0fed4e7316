# Two members whose disks had filled waited for the third

**Who found it.** A tester of the ledger.

**How it showed.** With one of three away, the disks of the other two filled. Both had room again and whole logs, and nothing committed.

**Cause.** A supervisor gave its proof to a witness as soon as its etcd could not start. The only witness was the other full member, whose tokens ended with its etcd.

**Fix.** While no majority runs and some member does not answer, a supervisor that cannot start keeps its proof and reports itself as paused. The others treat that as silence, so it is the long pause that was already safe. It costs them nothing, since they could form no majority beside the silent member anyway. Once all answer, it gives the proof up. It also leaves a token, in case it is killed, and takes that back before it carries on. A witness keeps its tokens through such a pause.

**What did not work.** Keeping the proof after reporting a stop [lost writes](ledger-dead-etcds-waited-for-each-other.md). Staying silent for as long as the disk is full would let two members of five keep three healthy ones from starting.

**Cost.** An earlier release's `stoker ledger members` shows a paused member as not answering, since its supervisors must take it for silent too.

**Test.** `tests/ledger/test_supervisor.py::test_two_of_three_resume_once_both_their_disks_have_room`, and `test_a_witness_keeps_its_tokens_while_it_carries_on_without_a_report` in `tests/ledger/test_evidence.py`.
