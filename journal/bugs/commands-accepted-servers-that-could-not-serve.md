# Commands accepted a server twice, and a tenant that no server would serve

**Who found it.** The list of known issues.

**How it showed.** `stoker init` and `stoker check` accepted one model server under two names, so its calls were placed as if on two machines. `stoker token` added a second tenant beside a hosted API, and every session then parked.

**Cause.** Only the commands that change a running cluster checked these.

**Fix.** `init`, `cell init` and `check` refuse a server that one cell lists twice, by the rule of `stoker server add`. Nodes still start from such a file, since files that did so under 0.5.0 must go on starting.

A tester found that this refused two machines that each had a server at `127.0.0.1:8000`. A loopback URL now counts for the machine of the node that lists it.

**Undone.** For a while, `stoker token` asked each pool's servers what they are, and refused a second tenant if none could serve it. That stopped a set-up that 0.5.0 serves: two tenants whose agents do not call that pool. The old bug only parks sessions and names its cause, so the refusal was taken out and the bug is open again. Refusing `engine = "openai"` from the file alone is wrong too, since a vLLM that is set so does take salts.

**Cost.** None.

**Test.** `tests/cluster/test_file_servers.py`.
