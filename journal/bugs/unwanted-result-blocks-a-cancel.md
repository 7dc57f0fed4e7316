# A large result that nobody wanted kept a paused session from ending

**Found by** a tester of the core.

**How it showed.** A tenant was paused for space just after several large results of one session had come. The session was cancelled, and stayed `working` until the pause ended. The results of its clean-up were stuck too.

**Cause.** A result that comes while over 1 MiB is on its way to the ledger waits in the host, with its call marked as settled. The call's cancellation was therefore ignored, and the result did not fit in the 256 KB that a clean-up may store.

**Fix.** A waiting result that has no room, and whose call has been cancelled, is stored as that cancellation. That is what happens if it comes a moment later, so an object keeps its earlier state.

That was not enough. A tester of the fix had a clean-up that made a call first and cancelled the large ones afterwards, and its small result queued behind them. So a record that has room now passes those that have none. Only events need their order, and they keep it.

**Tests.** `test_a_paused_session_with_large_results_in_hand_can_be_cancelled` and the next in `tests/host/test_bad_moments.py`.

**Cost.** None. A large event still waits: see `open-sessions.md`.
