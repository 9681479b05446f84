# A late rerun of a restore by time failed

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** It reported an unavailable version instead of a duplicate.

**Cause.** The command resolved the time before it looked up the batch.

**Fix.** It looks up the batch first.

**Cost.** One read.

**Test.** `RerunTest.answersRerunOfRestoreByTimestampWithoutResolvingIt`.
