# A sandbox's bad disk held or parked its sessions

**Who found it.** A tester of workspaces.

**How it showed.** A session whose directory did not fit on its sandbox tried there for ever, beside an idle sandbox with room. A read-only disk parked every session that was placed on it.

**Cause.** A stateful call goes only to the sandbox that its session is bound to, and nothing ended that binding.

**Fix.** The sandbox marks such a failure as its own. The session then shuns that sandbox for 30 s, and leaves it as in a drain if it has another to go to. It parks only once every other sandbox has failed it too. At first it parked if no other was up at that moment, and the tester's script caught that while a cluster was starting.

**What lost.** Taking the sandbox out of service. One directory that is too large for every disk would then have moved all sessions off each sandbox in turn.

**Cost.** The session's other objects lose their processes in the move. Each new session still tries the bad sandbox once.

**Test.** `test_a_session_leaves_a_sandbox_whose_disk_is_bad` and its neighbours.
