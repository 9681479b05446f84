# The change feed omitted values that a catch-up had changed

**Found by** a model-made test of 29ddd95b.

**Symptom.** A catch-up moved a stored name to another column, or brought back a dropped column. The table's rows changed, its feed was empty, and a copy stayed wrong.

**Cause.** The feed compared only files, and such a step changes what the files mean.

**Fix.** `MigrationSplits` compares the definitions around each step, and then deletes and inserts all rows. It needs only the log, so it covers the steps of 0.2.0, except [the columns whose stored names that release did not keep](feed-misses-column-added-by-earlier-release.md). `revert` refuses such a step.

**Cost.** Two or three lookups for each step in a feed's range.

**Test.** `CatchUpFeedTest.showsTheRowsWhoseStoredNameMovesToAnotherColumn` and `showsTheRowsOfARestoredColumnButNotOfAnAddedOne`.
