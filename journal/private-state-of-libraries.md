# Which of a library's private state can be refused

A plain class's process ends with each call, so whatever a library remembers is lost. The aim was to refuse each such call, and no call that works.

| State | Outcome | Why |
|---|---|---|
| Pragmas and collations of a cached SQLite connection | Refused, for those that change what a statement does | SQLite lists them. Those that change only speed are allowed. |
| A path from `mktemp` on `self` | Refused, if the call made it, and it has the default name or a command line had `mktemp` | The file's time of birth shows whose it is. Its time of change does not, since writing into a folder that was passed in changes that too. A name from a template in a script looks like any path that the app chose. |
| Cookies of a global client, or inside an SDK's client | Not refused. The log warns of a global client's. | The change can be seen, but load balancers set cookies on ordinary replies. A login and a routing cookie look alike, so a refusal would fail every class that calls such an API. The tests of plain classes have such clients. Saving the jar would put credentials in snapshots unasked. |
| New entries of a `functools.cache` | Not refused. The log warns. | Most cached functions are pure, and losing an entry costs only time. Nothing shows which are not. |
| Queued telemetry, and state in compiled code | Not refused | Python cannot observe it. |

## Refusing every change

`python experiments/state/private_state.py` applies the rehearsal's check of libraries' objects, widened to their modules, as a sandbox would have to.

| The call | A later call needs the change | Outcome |
|---|---|---|
| Gets a login's cookie | Yes | Refused |
| Gets a load balancer's cookie | No | Refused |
| Caches a random ticket | Yes | Refused |
| Caches a square | No | Refused |
| Calls `mimetypes.add_type` | Yes | Refused |
| Calls `mimetypes.guess_type` | No | Refused |
| Calls `re.match` | No | Refused |

In each pair the harmless call changes all that the other does. What differs is only whether a later call will depend on it, which is not known when the call must be judged.
