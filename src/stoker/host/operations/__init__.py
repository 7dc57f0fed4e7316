"""What a host does for operators: usage, tenants, model servers, and watching a deploy."""
