"""Stateful objects on a sandbox: saving `self`, and seeing that a call changes nothing else."""
