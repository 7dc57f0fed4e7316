# One tenant's test reached another tenant's server

**How it showed.** `pip install` needs `network=True`. Two sessions with that option each started a development server on one port. The second server could not bind, and the second tenant's test got the first tenant's page.

**Cause.** The option was bubblewrap's `--share-net`, so all such workspaces had the machine's loopback, ports and abstract sockets.

**Fix.** Every confinement keeps its own network namespace. With `network=True`, one slirp4netns gives it an interface and makes its outgoing connections from the machine. Nothing can connect inwards.

| Option | Why, or why not |
|---|---|
| slirp4netns | Chosen. It needs no privilege and no route on the machine, and takes a descriptor that tells it to exit |
| pasta | Not run. By its help text, Debian 12's build copies its addresses from the interface that has the default route, which an offline machine lacks, and forwards the machine's ports both ways unless told not to |
| An HTTP proxy over a Unix socket | `git` over SSH, database clients and anything else that ignores `HTTP_PROXY` would stop working. It suits a list of allowed hosts, and not "all of the network" |
| A veth pair and NAT | It needs root, and changes the machine's firewall |

**Cost.** A workspace's first command took 89 ms in place of 84 (medians of seven, alternately). The helper holds 3.4 MB. 300 MB came through it in 0.4 to 0.9 s.

**What needed care.**

- slirp4netns's default subnet, 10.0.2.0/24, is a common real one, whose servers would be hidden. It gets a subnet that is reserved for documentation.
- A resolver on the machine's loopback, as systemd's is, would be looked for on the workspace's. The confinement gets a `resolv.conf` that names the helper's forwarder in its place.
- Programs that used a database or a proxy on the machine's loopback need some way to it, so it has the name `host.stoker.internal`.
- I first passed `--enable-sandbox` for ordinary users. It fails with `setegid(0)`, because bubblewrap maps no root. The tests run as root, and only a trial as `nobody` showed it. The helper has its seccomp filter only.

**For a list of allowed hosts.** slirp4netns cannot filter by name. Leave such a workspace with no uplink, and give it a proxy on its own loopback: `Uplink` shows how to enter its namespace from the worker.

**Tests.** `tests/workspace/test_network.py`.
