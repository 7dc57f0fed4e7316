"""Moving shards between cells."""
