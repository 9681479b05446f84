# A catch-up kept the files of a former partitioning

Model-made tests of 0b923a3e found it.

**Symptom.** After a Delta overwrite with fewer partition columns, the table had the old and the new rows.

**Cause.** A removal was parsed with the new columns, so its file was searched in the wrong partition, and the miss went unnoticed.

**Fix.** A removal names a partition only if it has exactly the current columns. One that finds no file leads to a comparison of all files, as do `adopt` and the first run after 0.2.0. That comparison showed that the tests' Delta writer added and removed one path and vector in a commit, which the protocol forbids; it now omits both. Cost: `adopt` reads all of the source's metadata before the fence.

**Test.** `UntrustedSourceTest.removesTheFilesOfAFormerPartitioning`, `removesAFileWhoseRemovalNamesAnotherPartition` and `correctsTheFilesThatAnEarlierReleaseCommitted`.
