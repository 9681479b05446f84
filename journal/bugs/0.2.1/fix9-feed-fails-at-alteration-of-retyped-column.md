# The feed failed at a column that returned with another type

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** One catch-up dropped a column, added its name with another type and replaced the files. The feed called an intact file damaged, and could not pass that version.

**Cause.** [It read all files of the alteration's version](fix8-feed-lags-alteration-of-catch-up.md) with the new mapping, including those that the catch-up removes.

**Fix.** Those files keep their former mapping, and are deleted with the step's files.

**Cost.** A query of the alteration's own version, which is never the head, still reads them with the new mapping: it fails, or shows values that the source never had, and that the feed's deletes lack.

**Test.** `CatchUpFeedTest.readsAFileThatTheSameRunRemovesWithItsFormerMapping`.
