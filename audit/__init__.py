"""An audit of Stoker's promises, from outside: see README.md."""
