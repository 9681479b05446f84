# A write failed while it hashed a released checkpoint

**Found by** model-made tests of 2e22e890. No release has it.

**Symptom.** A `foreachBatch` function computed a checkpoint from the previous one, released that, and then wrote. The stream failed with `CHECKPOINT_RDD_BLOCK_ID_NOT_FOUND`, without any fault.

**Cause.** A write evaluates the hash of every earlier checkpoint that the function has joined, and a failure of that job failed the write.

**Fix.** Rows that cannot be hashed get a random hash, which lasts as long as their RDD. The write commits, and a replay that shares such rows with a remaining write is refused. The same review changed these:

- A checkpoint of a parallelized collection failed the write too. It is hashed as a checkpoint.
- An RDD whose `checkpoint()` followed its first job, which Spark ignores, was computed again for its hash.
- A cyclic row took exponential time, and a range of `Long` was enumerated in the driver. The first counts as unhashable, and the second is omitted like other ranges.
- Arrays were boxed as a whole, and the driver's rows were retained until the function returned.

**Cost.** The replay of a released checkpoint is refused even if its rows are equal. An intact checkpoint is still read once for its hash: without that, a replay could only refuse all checkpoints or none.

**Test.** `FunctionReplayTest.writesAfterTheReleaseOfACheckpointThatItHasJoined` and the three tests after it; `RowHashesTest.rejectsACyclicRow`.
