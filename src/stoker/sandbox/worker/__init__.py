"""What runs inside a worker process, and the forker that workers are copies of."""
