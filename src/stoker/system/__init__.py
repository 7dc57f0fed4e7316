"""Services of the operating system that several parts use."""
