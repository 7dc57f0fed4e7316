"""What nodes say to each other and what they store. Data only: no I/O, no decisions."""
