# The change feed read a dropped column as a later one

**Found by** a model-made test of 29ddd95b.

**Symptom.** A followed Delta table dropped a column, and later got one of the same name. A feed over both steps decoded the old values as the new column, or called an intact file damaged.

**Cause.** Every interface read all files of a range with the name mapping of its last version.

**Fix.** A split of a migration's step carries the definition of its own version, and `ChangeSplitReader` applies that name mapping.

**Cost.** That of [the other fix of the feed](core3-feed-omits-values-changed-by-catch-up.md).

**Test.** `CatchUpFeedTest.readsNullForALaterColumnWithTheNameOfADroppedOne`.
