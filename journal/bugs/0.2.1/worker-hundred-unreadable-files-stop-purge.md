# Over 100 unreadable files stopped every purge

Found by model-made tests of 0b923a3e. With 105 of 110 files lost, no purge rewrote the other five.

**Cause.** The 101st failure ended the pass and discarded its copies, because it suggested a full disk.

**Fix.** After a failure, the file is read without writing. Only the failures of readable files count.

**Cost.** One more read of each file that fails.

**Test.** `ErasureCoverageTest.purgesTheIntactFilesBesideManyLostOnes`.
