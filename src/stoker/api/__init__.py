"""The HTTP API, and the page that operators look at."""
