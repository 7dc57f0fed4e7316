"""The node's side of its worker processes: starting them, giving them jobs, and their deaths."""
