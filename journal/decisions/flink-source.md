# Flink's source

**Problem.** Flink could not read a table, so no job could follow one. A changelog must keep each key's order through failovers and rescaling, and checkpoints must stay small on a table of millions of files.

| Question | Rejected, without being built | Chosen |
|---|---|---|
| Who reads a changelog? | All subtasks. The two images of an update are in different files, so a key's changes would race. | One subtask. It keeps its last split in its state, and only the holder of split n gets split n + 1, so rescaling cannot create two readers. |
| Where may a checkpoint fall? | After any row. A commit's old rows precede its new ones, so the sink would commit deletes, and lose the other columns of its table. Adjacent images instead delete a live key under `SET id = id + 1`. | Between commits. A large commit delays the checkpoint. |
| What does a split of a changelog store? | The feed's splits, each of which lists the whole other side of its commit. | A range of versions, which the reader plans. |
| What does the initial snapshot store? | All unread files. | The last planned file in sorted order, and one round of 2,000 files without statistics. |
| What keeps old files? | A lease, which would let an abandoned job stop cleanup and erasure. | The table's retention. An expired version fails the job by name. |

Flink SQL drops before-images on their way to a sink that has the same key and does not ask for them. The source therefore reads the keys of a commit's new rows first, and emits the old row of a vacated key as a delete.
That costs a second read of the key columns.

The first version checked restored state in `restoreEnumerator`. In one of four test runs the job neither failed nor read: Flink calls that method in the background while it creates the job. The check is now in the enumerator's `start`.
