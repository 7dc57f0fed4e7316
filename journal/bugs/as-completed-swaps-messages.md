# Two receives swapped messages after `as_completed`

**This fix was [undone](a-receive-that-is-never-awaited-takes-a-message.md), and the bug is [open](../open-messages.md).** What follows describes the attempt.

**Found by** a tester who compared the system with 7b4c84e.

**How it showed.** With `name, city = receive(), receive()`, an agent took only the first result of `as_completed([name, draft()])`, which was the
draft. It then awaited `city`, and got the first message.

**Cause.** An `as_completed` that nothing is taking from counted as given up, though nothing had failed or timed out.

**Fix.** It is treated like [a `wait` that other work ended](a-wrapped-receive-loses-its-place.md): the receive keeps its place if the agent is
bound to read it. The loop marks the `as_completed` when one of its futures fails or a wait for it is cancelled, and it then counts as given up, as before.

**What I got wrong.** Its callback stays on the receive for ever, so at first a later `wait` that timed out no longer gave the receive up. The table of
programs from that other fix showed this, when it was run with `as_completed` in place of `wait`.

**Tests.** Those in `tests/workflow/test_outlasted_receives.py` that use `as_completed`.

**Cost.** That of the other fix. [The same forms stay open](../open-messages.md).
