# Rehearsals share the test's process

A cluster gives each call of a plain class a new process, and a rehearsal does not. Ordinary programs showed three effects of sharing one.

## A login passed its test, and was lost in production

A method logged in with a client that the import made. The cookie lasted in `rehearse`, and ended with the call on a cluster.

**A fork for each call** was built: `python experiments/state/forked_rehearsal.py`. Its method is called three times, sleeps for 10 s, and reads a mock whose `side_effect` is `[1, 2, 3]`.

| | private state was kept | the mock gave | its `call_count` | the clock |
|---|---|---|---|---|
| In the test's process | no, yes, yes | 1, 2, 3 | 3 | 30 s |
| In a fork | no, no, no | 1, 1, 1 | 0 | 0 s |

The clock could be relayed. The mock cannot: it stands for the outside world, which must remember, yet it lives in the memory that must forget. Undoing all of a library's private state in place would have the same fault with a library's fake of a service, so that was not built.

**Refusing a changed cookie** was not built either. A load balancer's cookie would then fail a call that never logs in, after its request had taken effect.

**What we took** is narrower. httpx, requests and their SDKs keep cookies in Python's `CookieJar`, so a rehearsal puts the import's jars back. It waits until no method is running, or one call's end would log another out. A lost login now shows in its test. The warning there, and the node's log, name the client and say to use `snapshot` and `restore`.

## Other private state

A token in an SDK's client, or an entry in a library's cache object, still lasted. Two fixes were weighed again and not built. A fork of the test's process also inherits the connections, thread pools and locks that its tools have used, so it can hang where a cluster does not. Putting objects back would silently empty a fake of a service, and corrupt an object that a thread is using.

So a rehearsal now compares all that is inside the libraries' objects in the app's globals, and fails the test at a change. Nothing tells a login from a cache or a fake, so the test names those in `may_remember`. The first version refused six ordinary programs of `tests/workflow/test_objects.py`, for httpx's flag that it has been opened, a log's queue, a database's cursors and a flag's cached inverse. Those are now left out. What a library keeps in its own modules is not compared, since nearly every call changes some of it (`objects-before-state-was-self.md`).

## A detached program was not seen

`os.system("cmd &")` leaves an orphan, which a worker adopts and so refuses. On Linux the test's process now also adopts orphans, but only while a method runs.

## The second rehearsal found its loop closed

An `httpx.AsyncClient` that the import made keeps its connections, and each holds the loop object that opened it. Leaving that loop open would not do, since nothing would run it. One plain loop for all rehearsals would share their clocks, and a test may have several open.

So a thread has one loop object, and each rehearsal lends it its own attributes: selector, clock, timers and executor. httpx asks to read only when it wants a reply, so that is enough for it. A client on asyncio's streams reads all the time, so its socket joins the current selector at its next write. Carrying every socket over would have made all later rehearsals run in real time.

The first version read `elapsed_s` from whichever rehearsal had run last. The test of two open rehearsals caught that.

## What a rehearsal still misses

The rest of the test's process counts as the outside world, and lasts. That is what a library keeps in its own modules or in compiled code, and what a tool or the test has put in a global list, dict or client. Use `stoker dev` to see a class without those. Off Linux a rehearsal does not see a program that has detached itself. While other calls run beside a method, it misses changes made by that method's threads and tasks. It does not watch the import, so it checks only generators in globals, and numpy's own if that was seeded before the class was declared. Objects share the test's `TMPDIR`.
