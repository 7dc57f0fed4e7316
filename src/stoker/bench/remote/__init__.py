"""A run on many machines: plan it, serve each machine's part, then drive it from anywhere."""
