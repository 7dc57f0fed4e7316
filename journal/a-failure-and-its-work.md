# A failure commits with its work

## The problem

With `on_failure="keep"`, a failure committed first, and the work that the call had done was saved by a later call of `_save`. If the sandbox was lost in between, an agent had seen a command time out and then found none of its files.

An earlier try put the snapshot in the failure's message. It was given up for three reasons. Every attempt saved in vain, a full blob store hid the failure for ever, and controllers treat failures as small.

## What was built

**The sandbox saves before it reports the last failure.** The host says which attempt is the last (`Target.is_last_try`). The job then goes on as its own save, and its result travels as a success with `raised` set. So it takes the path that large results already have, and only the host turns it back into a failure, in the entry that holds the state.

**If the work cannot be saved, the failure goes alone.** That covers a full blob store and a snapshot that raises. The call is then undone, as the manual says.

**Attempts whose work was lost use no retry.** Nothing is saved between attempts, so a lost sandbox undoes the earlier ones. The host notes the binding under which they failed, and starts counting again under a new one. To an agent, those attempts never ran. The other choice was a commit for each attempt, which needs a new kind of record and saves in vain whenever a retry succeeds.

**The sandbox also says when that work is gone.** A tester once saw a kept call end with an attempt's work missing, under one binding. Reading the code gave two ways, and both reproduced in simulation: an attempt that is sent again for free is undone with all before it, and so is an object that is evicted between attempts. The host now marks a retry (`Target.is_a_retry`). A sandbox that cannot go on from the last attempt answers `Undone`, and the host counts from zero. It does so at most three times for a call, or one that leaves a program to kill its own worker would never end. Whether the tester met one of these two is not known.

## What is left

A cancelled call's work can still be [lost with its sandbox](open-objects.md). It has one copy until its save, which follows the cancel by one round trip. No later call or checkpoint can see that work before the save has committed, so to an agent the loss looks like a call that was cancelled before it had done anything.
