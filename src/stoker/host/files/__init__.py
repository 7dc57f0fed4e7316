"""The files that sessions keep, as clients and other sessions reach them."""
