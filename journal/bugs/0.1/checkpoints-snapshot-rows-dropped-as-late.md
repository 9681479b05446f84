# Another source's watermark dropped rows of the snapshot

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A union lost rows if only its other branch had a watermark, or under the watermark policy `max`.

**Cause.** The source divided its snapshot by the watermark nodes above itself, but Spark has one watermark for the query.

**Fix.** The source considers all nodes and the policy, and reads the snapshot in one micro-batch if other rows can advance the watermark past its own.

**Cost.** Trigger limits do not apply to such a snapshot.

**Test.** `StreamingTest.keepsSnapshotRowsAheadOfWatermarkOfAnotherSource`.
