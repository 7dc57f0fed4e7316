# Faults on real processes

## Cutting the network

The scenarios need packets dropped silently, one way or both, between chosen processes, etcd's members among them.

| option | for | against |
|---|---|---|
| A TCP proxy for each pair | no privileges, any system | The proxy acknowledges, so senders never back off and a healed cut looks better than it is. etcd advertises one peer address to all, so the proxy would have to tell callers apart. Every byte is copied by Python |
| Firewall rules on loopback | real drops | Every connection comes from 127.0.0.1. It changes the machine's own rules, and a crash leaves them |
| **A namespace for each process** | real drops; nothing outlives the run | Linux, `ip`, and root or user namespaces |

Only the last was built. It mattered: with real drops a plain TCP connection took 12.7 s to recover from a 15 s cut
([network.md](network.md)), which a proxy would have hidden.

`stoker bench` starts itself again under `unshare` when a scenario cuts, so even as root it never touches the machine's
interfaces or mounts. A process that already has threads cannot enter a user namespace, hence the new start. Its own
namespace routes between the others, and a cut is a set of `ip rule ... blackhole` entries. The harness reaches
everybody throughout. Checked as root and as `nobody`.

The addresses are in 127/8, routed with `route_localnet`, because a cluster on any other address demands TLS and
tokens, and the fault runs should cost what the others do.

**What went wrong.** It worked on the first machine and hung on the second. A new namespace inherits the machine's
`arp_ignore`, and with 1 the hub never answered for its address. The filters are now cleared in each namespace.

## Disks

A rollback restores a copy of the member's folder, taken at the start with the member stopped, so that it is what a crash
would leave. A full disk is a tmpfs shrunk to its contents. etcd preallocates its log, so the test uses large results and
demands "no space left on device" in the logs; without that it could pass with the fault never felt.

## Measuring a pause

`longest_stall_s` understates a pause when a session has several agents or long steps, since any running step hides it.
`benchmarks/failover.toml` gives each of 300 sessions one agent and steps of 0.1 to 0.4 s, about 850 steps a second, and
`benchmarks/fault_pauses.py` plays one fault a run.

Its first results were pauses of 7 to 26 s, with the runtime's own overhead never above 1 s. My first guess was that a returning
host's share of the gate's budget was wrong. Polling the published policy showed the real cause: the estimate of
prefill load read 0.9 to 1.0 on lanes that were 7% busy, so the door shut and accepted turns were held. The simulator did not
show it. The policy now counts a lane as busy only as far as steps are seen to wait.

A compressed `chaos.toml` on a machine with a load average near 100 broke no promise, but left 33 turns unfinished and one
session stalled for 222 real seconds. Two ways to starve in the model scheduler were fixed around then; that run was not
traced to either. All figures below are from otherwise quiet machines.
