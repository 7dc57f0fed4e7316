# A new process for each call of a plain class

## The problem

An object that kept its process also kept whatever its libraries hid there, until a fault silently dropped it. In a study of 112 programs, faults changed the answers of 8 when the process was kept and checked, and of none when each call was a new fork and was checked.

## The choices

**Who keeps the snapshot.** The plan put it in `SandboxState`. It went into the worker pool instead, so the code that the lease's safety rests on did not change: to it, an object is present whether that means a process or bytes. The pool keeps 256 MiB, and past that the host is asked, as after any eviction. The same store lets a tenant's shared worker end while its objects are idle.

**When the result goes out.** Only when the worker and all below it are dead. Reporting first would hide the time of the exit, but one object could then have two processes, and a release would have to wait for both. That was not built.

**No `TMPDIR` for each call.** The plan had one, which was to be deleted with the call. That would silently delete a file whose path the call returns, or a folder that it names from `gettempdir()` and its object's id. Both worked in 0.4.0. Saving a temporary path on `self` is refused instead.

## Measured

A counter, in three alternate rounds of 100 calls, from the node's start of a call to its result. The machine had 32 cores and a load of about 8. CPU is that of the node and all below it, with their idle work.

| class | median, ms | CPU a call, ms |
|---|---|---|
| plain | 11.1 to 12.2 | 33 to 37 |
| with `snapshot` and `restore` | 1.1 to 1.2 | 1.9 to 2.3 |
| plain, with `shared=True` | 1.4 to 1.6 | 2.1 to 2.2 |

Calls back to back took no longer than calls 30 ms apart, so four ready workers hide the fork from one caller. The CPU is far above a step's budget. It has not been profiled.
