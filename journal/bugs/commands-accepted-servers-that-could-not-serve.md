# Commands accepted a server twice, and a tenant that no server would serve

**Who found it.** The list of known issues.

**How it showed.** `stoker init` and `stoker check` accepted one model server under two names, so its calls were placed as if on two machines. `stoker token` added a second tenant beside a hosted API, and every session then parked.

**Cause.** Only the commands that change a running cluster checked these.

**Fix.** `init`, `cell init` and `check` refuse a server that one cell lists twice, by the rule of `stoker server add`. Nodes still start from such a file, since files that did so under 0.5.0 must go on starting. Before a second tenant, `stoker token` asks each pool's servers what they are, and refuses if none could serve it.

A tester found that this refused two machines that each had a server at `127.0.0.1:8000`. A loopback URL now counts for the machine of the node that lists it.

My first thought was to refuse `engine = "openai"` from the file alone. But a vLLM that is set so does take salts, and the manual writes tenants before any server runs. So a server that does not answer passes, and that case stays open.

**Cost.** A second `stoker token` can wait 5 s for each pool whose server is silent.

**Test.** `tests/cluster/test_file_servers.py`.
