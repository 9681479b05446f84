# An idle table kept the objects of lost commits

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** If commits over 5 minutes after the head were lost, no sweep deleted their objects until the table had a later version.

**Cause.** The cutoff that 1ff33fe5 added followed the oldest retained version, which does not advance in an idle table.

**Fix.** Objects that are older than the retention, by this process's clock and the store's, are deleted too. Until then `purge` does not report them, because no version has them.

**Cost.** One write and one read of the store's clock in a full sweep of an idle table.

**Test.** `LostCommitTest.erasesTheObjectsOfCommitsThatAnIdleTableHasLost`.
