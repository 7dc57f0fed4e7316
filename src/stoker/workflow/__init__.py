"""What users import to write workflows, and the deterministic replay of agents."""
