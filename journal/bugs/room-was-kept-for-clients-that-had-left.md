# After an outage, refusals went on beside idle slots

**Who found it.** A tester of the fixes to model servers.

**How it showed.** Gateway chats used 60% of a pool, and its server was away for 40 s. For a minute after it came back, a third of the new chats got a 429 and most of the rest waited, while over half of the slots were free. In a simulation with clients that never try again, it never ended: two thirds were still refused after four minutes. Release 0.5.0 gave the same figures.

**Cause.** Every refusal leaves a ticket, and room was kept for all tickets until they fell due, up to 60 s later. Most clients give up, or try another host. Room that nobody came for went to anybody after 3 s, but filling it began those 3 s again. So the pool worked for one second in four, and that refused enough clients to keep the line as long as it was.

The first guess was the strain from late steps. It was 0 throughout.

**Fix.** A host counts how many tickets come back. Room, and the time that a client is sent away for, are scaled by that share. For a minute after any ticket has given up, room is kept only for the tickets that are due within half a second.

These are the simulated seconds from the server's return until the refusals and waits were over, to the nearest 15 s, in one run each. Clients that do come back are a real backlog, which takes time to serve.

| Clients | Before | Only the share | And tickets due within 1 s | **Kept:** within 0.5 s |
|---|---|---|---|---|
| Never try again | Never | 5 | 5 | 5 |
| Try three times | 185 | 80 | 65 | 50 |
| Try three times, at alternate hosts | Not run | 35 | 5 | Not run |
| Half never do, and half always do | 185 | 125 | 80 | 80 |
| Always do | 215 | 215 | 215 | 215 |

That let newcomers take a small fleet's last place. A crowd on four slots, beside a client that keeps no ticket, then kept 3x on 13 seeds of 20, where it had on 18. So the last place is still kept for any older ticket, which gives 16. Keeping two gave the same. With it, the first, second and fourth rows are 5, 65 and 80.

On real processes the tester's script now shows no late answer after the server's return, and as few refusals as with no outage.

**Cost.** A small fleet is a little fuller, so 0.5% of that crowd's short steps are late, where 0.4% were. While clients give up, a newcomer can take free room ahead of an older ticket that is not yet due. Nothing changes while all of them come back.

**Test.** `test_a_line_of_clients_that_give_up_ends_soon_after_an_outage` and the test after it, in `tests/policy/test_admission.py`.
