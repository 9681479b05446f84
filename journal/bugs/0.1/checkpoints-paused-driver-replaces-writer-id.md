# A paused driver replaced the checkpoint's writer id

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A driver resumed in micro-batch 0, and stored the next generation of the writer id. The next restart reported missing micro-batches.

**Cause.** It took its own micro-batch's commit for another checkpoint's, and overwrote `tablelog-sink` although it had found none.

**Fix.** Every attempt of micro-batch 0 chooses the same generation, and the file is created only if it is absent. If a paused driver stores a former id, the
next run follows the fences in the table.

**Test.** `StreamWriterIdTest.usesTheSameWriterIdInEveryAttemptOfTheFirstMicroBatch` and `continuesAfterPausedDriverStoredFormerWriterId`. [One default stream](../../decisions/stream-identity.md) has replaced the generations.
