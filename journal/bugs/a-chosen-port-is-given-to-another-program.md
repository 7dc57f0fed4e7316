# A node found its port in use

**Who found it.** A reviewer who ran CI in a fresh clone, on a machine that had other work.

**How it showed.** One test's set-up failed with "ledger-0-0 cannot listen on 127.0.0.1:46563: Address already in use". It had happened once before.

**Cause.** `free_port` asked the kernel for a port, and left it in TIME_WAIT. My first guess was that the kernel gives such a port out again. It does not: 3,000 ports had no repeat, and 3,000 servers on port 0 took none of them. But those all came from only 7,000 numbers, the odd ones in the lower half of the kernel's range, and the hold ends after a minute. After 66 s, 122 of 300 new ports were among the first 3,000. So a node that is down when its cluster is over a minute old can lose its port to any program. If it comes back before the new owner has begun to listen, it is the new owner that fails. That this is what happened in CI is an inference, since the run kept no record of who had the port.

**Fix.** Ports come from 12,000 to 29,920, below the kernel's default range, so neither a server on port 0 nor an outgoing connection gets one. A process takes them in random blocks of 32, and keeps the first port of its ten newest blocks bound, which tells other processes to keep out. TIME_WAIT stays, for a command that writes a file and exits.

I first let a process go round its own ports again once they were free. With few blocks, that would have given a long test the port of its own stopped node nearly every time.

**Cost.** Up to ten open sockets in a process that lays out clusters. Nothing holds the ports of a stopped `stoker up`, as before.

**Test.** `tests/net/test_ports.py`.
