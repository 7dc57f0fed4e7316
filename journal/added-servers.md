# Model servers that come and go

**The problem.** Adding a server took a new file and a new process. A stopped one left a warning, and a drained name came back drained.

The question is which node runs a new server's controller.

| Option | Why not, or why |
|---|---|
| The operator names the node | An autoscaler knows nothing of nodes, and the server is lost with its node |
| Each node resolves DNS, and claims by a hash | Nothing is stored. But instance nodes do not know which of them are alive, DNS may tell them different things, and a new node would move busy controllers |
| **One host stores a placement for each instance** | Chosen. Hosts already know which nodes report. Placements stay put, and two hosts at once only repeat each other |

**Removal** first had a state of its own, which the host would poll until the instance was empty. It is simpler to say that an instance with no placement is draining, and that its node drops it once it holds nothing. Removing, replacing, leaving DNS and draining the node are then one path. The tests check that a 20 s request is sent only once in three of those, and that sessions give the same answers while DNS changes and nodes are killed, paused and cut off.

A name with no address means no servers, as when Kubernetes scales to zero, and the pool's calls wait. Any other failure of DNS keeps the last answer.

`api_key_env` is limited because the request that names a variable also names the URL that its value is sent to. A server of the file cannot be removed by a command: a stored removal would silently hide a later server of the same name.

Only `localhost` was resolved through real DNS. Kubernetes was not run.
