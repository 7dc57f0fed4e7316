# Which of a library's private state can be refused

A plain class's process ends with each call, so whatever a library remembers is lost. The aim was to refuse each such call, and no call that works.

| State | Outcome | Why |
|---|---|---|
| Pragmas and collations of a cached SQLite connection | Refused, for those that change what a statement does | SQLite lists them. Those that change only speed are allowed. |
| A path from `mktemp` on `self` | Refused, if it has the default name and the call made it | The file's time of birth shows whose it is. Its time of change does not, since writing into a folder that was passed in changes that too. A name from another template looks like any path that the app chose. |
| Cookies of a global client, or inside an SDK's client | Not refused. The log warns of a global client's. | The change can be seen, but load balancers set cookies on ordinary replies. A login and a routing cookie look alike, so a refusal would fail every class that calls such an API. The tests of plain classes have such clients. Saving the jar would put credentials in snapshots unasked. |
| New entries of a `functools.cache` | Not refused. The log warns. | Most cached functions are pure, and losing an entry costs only time. Nothing shows which are not. |
| Queued telemetry, and state in compiled code | Not refused | Python cannot observe it. |
