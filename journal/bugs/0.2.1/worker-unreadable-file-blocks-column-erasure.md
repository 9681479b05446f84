# One unreadable file kept a dropped column in its whole batch

Found by model-made tests of 0b923a3e. Each run copied the intact files, in other partitions too, and discarded the copies.

**Cause.** After a failure, every copy of one file without deleted rows counted as useless.

**Fix.** Only the parts of a split group are judged, and a file that stores a dropped column is useful.

**Cost.** One footer read for such a part.

**Test.** `ErasureCoverageTest.erasesADroppedColumnBesideAnUnreadableFile`.
