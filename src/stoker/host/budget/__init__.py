"""A host's budget of memory and of load. See journal/host-budget.md."""
