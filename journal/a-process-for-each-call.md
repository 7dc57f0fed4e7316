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

Calls back to back took no longer than calls 30 ms apart, so four ready workers hide the fork from one caller. The CPU is far above a step's budget. `step-cost.md` says where it goes.

## An import that cannot be copied

A newcomer's program had `D = tempfile.mkdtemp(); DB = sqlite3.connect(D + "/a.db")` at import, and three inserts through a plain class counted 1, 1, 1, where 0.4.0 counted 1, 2, 3. The open file makes each worker run the rest of the import, and a worker for each call ran it for each call. A `DROP TABLE` there emptied a database before every call. Each rule had been tested, but never the two together.

These options were weighed by reading. Only the last was built.

| option | why not |
|---|---|
| Refuse only if the repeated part draws a name | It misses `DROP TABLE`, and no detector can see every effect |
| Fork the finished import anyway, as a forking web server does | Copies share a connection. A library whose thread does not restart after a fork drops its queue silently, or hangs in its `flush` |
| Refuse whatever the import leaves | A telemetry library's thread would rule out plain classes, with nothing for the user to move |
| Always let the object keep its worker, as 0.4.0 did | The app's own connection holds state, such as a temporary table, that a crash silently drops |
| **Refuse what is open and the app's own threads. Beside libraries' threads, the object keeps its worker** | Chosen. It uses the forker's list of hazards, and the test for whose thread it is that calls already have |

What it costs: beside a library's thread, private state of libraries outlives a call, as in a rehearsal or a shared worker. The rest of the import also runs for each new object, and after a failed call, as in 0.4.0.

**That choice was later replaced**, because a lost worker could then change an answer. Now a library's thread counts as copyable only if a trial fork has it again, and any other is refused like the rest. So on Linux every call of a plain class has a new fork. `sentry_sdk.init` starts no thread, and OpenTelemetry's batch processor starts its own again in a fork, so both still work. Giving each call a worker that runs the rest of the import would also have been sound, but brings back the 1, 1, 1. The forker is copied without Python's hooks, so by reading, that copy can hang if the thread was just asking for the GIL. It must therefore answer within 2 s, or is made again.

Tools have the same kind of fault, once for each worker. They were never promised one process, and the import runs again on every node anyway, so the manual and the forker's message now say that it must not reset data.

A `logging` file with mode `"w"` counted as a hazard, so each new worker truncated it. Forks write on from one common position, so it is now copied.
