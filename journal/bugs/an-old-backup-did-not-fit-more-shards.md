# An old backup could not be restored into more shards

Formats 1 to 3 cut a large record into pieces of the log. Resharding joined them and wrote one value, which passed etcd's limit for a transaction from about 1 MB on. The restore then failed every time, on the very path that the changelog gives to older clusters. The tests had resharded only format 4, which has no such pieces.

Each new shard's part of a batch is now cut again, over the same sequence numbers as before. So no value grows, and whole batches that lay between the pieces keep their places.
