"""Running agents' code for the host: in fair slices of its loop, or in worker processes."""
