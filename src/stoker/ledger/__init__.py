"""The replicated store: etcd, and two single-copy stores behind the same interface."""
