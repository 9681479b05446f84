# The feed deleted a row that it had never inserted

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A range over the drop and the restore of a source's column inserted a row with its value, and deleted it with null.

**Cause.** [The feed's fix](core3-feed-omits-values-changed-by-catch-up.md) showed the restore, but not the drop.

**Fix.** The drop of a column that the head has again also deletes and inserts all rows.

**Cost.** Files with field ids show the column's values between the two steps too. That is consistent within a range, but a copy that began between them gets deletes with values in place of its nulls.

**Test.** `CatchUpFeedTest.showsTheRowsOfARestoredColumnButNotOfAnAddedOne`.
