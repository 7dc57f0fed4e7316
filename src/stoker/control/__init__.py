"""Local controllers, moves between them, and the global controller."""
