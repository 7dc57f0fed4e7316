"""Where tools run: killable workers, and the lease under which they serve stateful sessions."""
