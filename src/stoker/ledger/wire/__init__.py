"""The part of etcd's gRPC API that Stoker uses. `make proto` regenerates the Python files."""
