# A rollback across a change of writer id repeated rows

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A copy of the checkpoint from just before the change wrote all later input again.

**Cause.** Only the checkpoint recorded that the former writer had ended.

**Fix.** The [fence](streams-paused-driver-new-writer-id.md) records it in the table. A change that 9b1592aa made has no fence, and stays undetected.

**Test.** `StreamWriterIdTest.refusesRollbackAcrossChangeOfWriterId`.
