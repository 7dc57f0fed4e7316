# One volley of kills failed a call

A storm sent SIGKILL to 20 of a sandbox's workers at once. One call failed as `Crashed`, though its body had started only once. The node's log shows all the deaths within 60 ms.

A call is blamed at its second SIGKILL. After the first, it had evidently been given to another worker of the same volley, which died before it read the call. A test with suspended workers repeats that.

**Fix.** A call that has had one SIGKILL asks its next worker to acknowledge it, and is blamed only if that worker did. Other calls pay nothing. Ignoring kills that come close together would have been a guess about time, and would excuse a call that fills the memory at once.
