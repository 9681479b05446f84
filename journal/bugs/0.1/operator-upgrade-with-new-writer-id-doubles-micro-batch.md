# An upgrade with another writer id repeated a micro-batch

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A checkpoint of the first release was replayed under another `writer-id`, and its committed micro-batch was written again.

**Cause.** That checkpoint does not record its writer id, and the sink assumed the default one.

**Fix.** Such a replay searches the history for a commit of the micro-batch or its predecessor, and is refused with that commit's writer id. Reporting a
duplicate was rejected, because two file sources have equal offsets. Refusing every such replay would stop streams that move from another format.

**Cost.** That replay reads the history since the predecessor was planned.

**Test.** `StoredCheckpointTest.refusesReplayUnderAnotherIdThanTheFirstReleaseUsed` and `refusesAnotherWriterIdWhileTheFirstReleaseMayCommit`.
