"""What to admit, where to run it, in what order, and what to keep cached."""
