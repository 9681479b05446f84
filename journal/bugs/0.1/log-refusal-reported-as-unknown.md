# A commit that could not be built had an unknown outcome

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A commit with a deletion vector on a replaced table advised a retry for ever.

**Cause.** The lookup of the file's statistics failed before any request was sent, and every such failure counted as unknown.

**Fix.** If the table or the version is gone, the client looks up the batch, and reports a duplicate or the refusal.

**Cost.** None.

**Test.** `OmittedStatisticsTest.decidesACommitWhoseStatisticsCannotBeLoadedAfterADrop` in `client`.
