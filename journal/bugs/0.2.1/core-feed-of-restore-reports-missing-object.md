# The feed of an expired restore reported a missing object

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** After cleanup had made a restore the oldest retained version, `changes --rows` and `revert` of it failed with "Object does not exist".

**Cause.** The rows that a restore brings back are the difference to the previous version's deletion vector, but `RetentionCheck` required that version only for removed rows.

**Fix.** It also requires it for such a difference, so both report the expiry.

**Cost.** None.

**Test.** `ChangeFeedTest.refusesARestoreWhoseFormerDeletionVectorHasExpired`.
