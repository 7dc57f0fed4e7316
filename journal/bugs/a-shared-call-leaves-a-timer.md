# A shared call that left a timer was committed

**How it showed.** In the audit's `leftovers` profile, plain objects with their own processes had 37 of 37 untidy calls refused. Shared ones had 22 of 22 committed, if what they left was a program, a fork, a pool's job or a timer. A shared object is rebuilt for each call, so a timer or a job that changed `self` later changed a dead copy, with no error.

**Cause.** The guard of an unshared call lists everything in the process. In a shared worker that would blame a call for its neighbours' timers, and cost a pass over all of them, so it looked only at tasks and threads.

**Fix.** The worker already knows which call made each timer and job, and now gives the guard those functions. If one is the app's, the worker ends as it does for a changed global, and the call is refused in a process of its own. A call with no timer and no job pays one look at two empty containers.

**Not changed.** A program or a fork cannot change `self`, and it dies with its object's binding as before. So a shared call may still leave one, and the manual says so.
