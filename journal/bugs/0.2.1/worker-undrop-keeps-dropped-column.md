# An undrop hid a dropped column from erasure

Model-made tests of 0b923a3e found it.

**Symptom.** `purge` was complete and rewrote nothing, although live files stored a column that was dropped before the table.

**Cause.** The search for drops ended at the undrop, which is a creation.

**Fix.** An undrop counts as a drop of every stored field that the table lacks. No entry refers to the earlier alterations, so their times are unknown. Cost: those files are due at once.

**Test.** `PurgeTest.erasesAColumnThatWasDroppedBeforeAnUndrop`.
