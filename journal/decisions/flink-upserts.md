# Flink's changelog sink

**Problem.** The sink could only append, so change capture and updating queries could not write to a table with a key. Once a checkpoint completes, its sources do not replay it,
so its changes must be durable before then, and must still apply days later.

| Option | Assessment |
|---|---|
| Each writer finds old rows and uploads data files and positions | Not built. Any merge or compaction invalidates the positions before the commit |
| The changes are part of the checkpoint | Not built. They would pass through one subtask's state, and erasure could never reach a savepoint |
| Each subtask commits its own batch | Not built. A checkpoint would not be atomic, and rescaling would change the writer ids |
| Writers upload encoded change batches, and the committer concatenates them | Chosen. It reuses the append sink's numbering, fencing and leases, and the sequencer's commit |

The committer is one task, which bounds a job's rate. A batch that exceeds one shard is spilled by key and goes through `ShardedCommit`, because refusing its size after the checkpoint would lose it.

Discarding before-images leaves the old row when an update changes a key. Applying each as a delete loses the row id and the omitted columns. The writer therefore holds a before-image until the key's next change or the checkpoint.

A pending batch that named a dropped column was refused forever, although no source could replay it. The committer now omits such fields, as a commit before the drop would have.

Pending batches have state version 3, so that an earlier connector refuses them instead of committing uploaded changes as data files.
