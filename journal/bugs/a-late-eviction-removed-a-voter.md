# A late eviction removed a voter

**Who found it.** A tester who followed up the journal's suspicions.

**How it showed.** A request to remove a learner was held up until that learner voted and a third member had left. Two members of five then confirmed a message.

**Cause.** etcd removes by id, whether or not the member votes by then.

**Fix.** Evictor and promoter race to commit one guarded key for the learner's id. A learner that loses removes itself and joins under a new id. Moving the learner to a placeholder address was considered, but a voter may already hold that address, and a second one allows two removals at once.

**Cost.** One more commit in a rejoin. A learner that dies between winning and being promoted holds up other rejoins until it is started or replaced. A full ledger takes no key, so there a learner is promoted unless an eviction is on record, and other members wait for it.

**Test.** `tests/ledger/test_majorities.py::test_a_learner_whose_removal_is_on_its_way_never_votes`.
