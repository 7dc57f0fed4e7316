# Open: clean-up that turns to earlier work too late

After a cancel, `finally: await first; await second` finds `second` cancelled, and `finally: await queue.join()` finds the queue's workers cancelled. Both finished under rules 2. In the agent's own function the session now fails and says why. In a leftover task the clean-up ends there with no message. `tests/known/test_replay_loop.py` shows it.

Two promises meet here. At the clean-up's first wait, an agent that will later await `second` looks exactly like one that will leave it, or cancel it. Either `second` goes on, and then a cancel is followed by effects from background tasks, or it is cancelled. An effect cannot be taken back, so it is cancelled.

| Weighed | Why not |
|---|---|
| Freeze the tasks, leave their calls running, and thaw a task when clean-up waits for it | A call that the agent has made may still be queued on the host. Of 100 calls on 16 slots, 84 would start during a slow clean-up. It would work if a host could hold back an agent's queued steps, which it cannot |
| Cancel the calls, and make them again when clean-up waits for them | The call would run twice, under two keys |
| Keep what the clean-up's variables lead to | `finally: await save(); task.cancel()` leads to the task too |

## A child's clean-up comes before its parent's

`finally: await destroy(machine)` finds `machine` cancelled if the `try` block waits for a child task whose own clean-up makes a call. Calls are cancelled at the child's first wait, before the parent has reached its `finally`. It finished under rules 2, and now fails with the cause. The next thing to try is to cancel calls only once every cancelled task has reached its own clean-up. That was weighed and not run: queued calls would start during the child's clean-up, unless the host can hold them back.
