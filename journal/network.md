# One connection a pair, and healing after a silent cut

## Healing

When packets are silently dropped, TCP doubles its retry interval for as long as the cut lasts. After the cut heals,
a connection can stay dead for nearly as long again, and a node that is back looks lost.

`python benchmarks/network.py [--plain]`, between two network namespaces, on a busy 32-core machine:

| cut | waiting on TCP | dialling beside the silent connection |
|---|---|---|
| 2 s | 1.49 s | 0.31 s |
| 7.5 s | 6.33 s | 0.38 s |
| 15 s | 12.66 s | 0.34 s |

Both ends write at least every 0.3 s. After 0.8 s of silence an end dials again, and gives each SYN 0.5 s.

| option | why not |
|---|---|
| `TCP_USER_TIMEOUT` | Linux only, and blind behind a proxy that acknowledges |
| Close the silent connection, then dial | A peer that was only busy for a second loses all that was in flight, and the resends make it busier |
| **Dial beside it, and keep both until one is clearly unused** | chosen |

Two connections need a rule for which to use, as when both ends dial at once. The dialler draws a rank; each end
writes only on the highest-ranked connection that it has heard lately, and closes one that has been silent for 3 s.
There is no negotiation to get wrong, and nothing is closed with data in it. Neither of the first two was built.

## Large messages

A 16 MiB value must not delay a heartbeat past the 1.25 s after which a node counts as lost. Messages above 256 KiB
travel in pieces, with a batch of small ones between each two. `TCP_NOTSENT_LOWAT` keeps the backlog in the outbox,
where it can be overtaken, and out of the kernel. With 96 MiB always in flight, the slowest heartbeat's round trip
was 67 ms. Small messages of 1,000 bytes made 161,000 round trips a second, at 2.8 us of CPU to send and receive one.
On a quiet 8-core AMD EPYC VM these were 34 ms, 1,040,000 a second and 1.0 us, and healing took 0.32 to 0.40 s.

The price is that a small message can overtake a large one, which the protocol allows. The pipe to a worker shares the
framing but must keep order (a stop must not pass its start), so it flushes around each large message.

## Browsers

A page can POST any body to a loopback port. The first byte of a connection must be NUL, which no HTTP, WebSocket or
TLS request starts with, and nothing is decoded before the greeting.
