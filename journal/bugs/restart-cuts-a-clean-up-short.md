# A task's `restart` cut a cancelled agent's clean-up short

**Found by** a tester of clean-up.

**How it showed.** A background task called `stoker.restart()` while its cancelled agent was in a `finally` block. The block's last call
never ran, and the session ended as cancelled with no error.

**Cause.** A restart from another task cancels the agent's function. The first such restart did not ask whether that was already cleaning
up, as later ones did.

**Fix.** It leaves alone a cancelled agent that is cleaning up.

**Test.** `test_a_task_s_restart_does_not_cut_a_cancelled_agent_s_clean_up_short`.

**Cost.** None.

**What the first fix got wrong.** The restart still settled the outcome as cancelled, so the next tester saw the clean-up's own exception
vanish. It now ends only the task that calls it.
