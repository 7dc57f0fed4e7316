"""Immutable, checksummed files that hold the bulk of the data. The ledger names them."""
