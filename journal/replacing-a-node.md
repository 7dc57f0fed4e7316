# Replacing a node in place

## The problem

A rolling deploy under `production-mixed` made an agent wait 29 s, and ran 378 steps twice. I traced one of 120 sessions, in which 114 waits were over 4 s:

| Wait | Cause |
|---|---|
| Up to 20 s, before a method | A session's objects share one sandbox. Five agents that each spend four fifths of their time in a method are never all idle, so four must wait for the longest call |
| 6.5 s more | The node gave up its last calls at 20 s, and exited before their processes had died. So it never said `Released`, and hosts waited out its silence and its lease |
| Up to 115 s of work | A call that outlasted the drain began again |
| Short steps of 59x, on 36 VMs | A node with model servers took no call for 20 s and then had to start, so a tenth of a full fleet was always away |

## The limit

"A stateful session is served by at most one instance at a time." So if a sandbox goes away, each of its sessions must wait for its longest call, or lose that call. With calls of 14 s at the median and 1% over 90 s, no drain can come near 0.3 s. The limit is zero only if the sandbox does not go away.

## The options

| Design | Why not, or what it costs |
|---|---|
| A binding for each object or agent | It breaks that promise, and calls would still be cut off at 20 s |
| A longer drain that holds nothing back, so that sessions leave between turns | A turn lasts 400 s, and the sandbox is out of use for as long |
| A peer node feeds the model servers meanwhile | It does nothing for sandboxes. Hosts would need two controllers for one server, and the peer needs its address and key |
| Go on with a cut reply from its tokens | That is exact only in plain text, and needs its context computed again |
| Load the new app into new workers, under the same process | The simplest. But it cannot change Stoker's release, the file or the certificates |
| **A new process takes the node's address and incarnation, and the old one finishes behind it** | Chosen. Hosts need no change. It needs the same machine, and memory for two |

## The design

The two talk over a local socket, whose secret is in the node's folder. The socket itself lay there at first, which broke copies of a running node's folder. `control/replacing/` has both sides, and `cluster/nodes/replacing.py` how they meet.

1. The new process loads the app, gets its own lease and probes its servers, and says nothing to any node. So a release that cannot start changes nothing.
2. The old one closes its port and lists its steps and objects. Its connections fall silent, and it passes on what still comes by them, so no message is lost. A lost `Run` would have cost 2 s.
3. The new one passes on what concerns those steps and objects, and answers each `Sync` for both. Its schedulers leave the old calls their slots.
4. An object passes over by itself, once it is idle, saved and dead. Until then the new process treats it as one of its own that is still saving. So the existing rules make its next call wait, and hold back the session's `Released`.
5. Only a call that needs the old copy runs in the old process, such as the save after a cancelled call.

Both read the same revocations under leases of their own, so promise 3 needs no new argument. If the old process dies with objects, they wait out a lease. The new one also inherits which hosts were told that they [count for the grace](../src/stoker/protocol/grace.py). Without that, it could have extended its lease without the word of a host that believed it had a say.

## What it gained

These are single runs of `benchmarks/lost_hosts.py`, with hosts stopped and started in all of them. The waits leave out the gateway's clients.

| | Stopped; 120 sessions on a busy machine | In place; 60 on a busy machine | In place; 480 on a quiet one |
|---|---|---|---|
| The longest wait before a method, s | 26.7 | 1.4 | 1.4 |
| Waits of over 4 s | 111 | 0 | 0 |
| Work lost by one call, s | 115 | none | none |

**One second of each is the scenario's restore,** which any new code must pay once for each object. Stoker's own part is a kill, a round trip for the state, and a new worker. A tester's ten replacements, under kills of either process and of a host, repeated no call and had one holder throughout.

**What I got wrong.** I expected a new scheduler to learn its server's cache again at no cost. It took every chat for cold, and queued each for slices that it did not need, and steps waited for 10 s. One took 53 s more than its service, which I lay to the same cause. The old scheduler now passes on its picture of the cache, which is about 150 bytes for each chat. In the next run the most was 7.8 s. Chats' texts are not passed on, so hosts send each one whole once.

## What is left

- **A node that is stopped is as visible as before,** less the 6.5 s. That is every deploy that replaces a container. For model servers, a peer could feed them meanwhile. For sandboxes, the promise sets the limit.
- The lines for systemd were tested against a stand-in for its socket, and not under systemd.
- An object's directory is restored from blobs, although its files were on the same disk a moment before.
- The simulator does not replace nodes, so only tests on real processes cover this.
