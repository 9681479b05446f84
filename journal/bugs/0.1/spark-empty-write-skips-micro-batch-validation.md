# An empty write in foreachBatch ended the validation of reads

**Found by** a model tester.

**Symptom.** After an empty first write, the micro-batch's next write was a blind append, and added a key that another job had just added.

**Cause.** Every write marked the stream's reads as validated, even without a commit. A row change that matched nothing did so too.

**Fix.** Only a commit that adds or removes files marks them.

**Test.** `StreamRecoveryTest.validatesAntiJoinAfterAWriteThatCommittedNothing`.
