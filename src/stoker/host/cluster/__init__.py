"""What a host knows of the others: who is alive and fit, the time, and the version of the app."""
