# One unreadable file failed a whole sort

Found by model-made tests of 0b923a3e. Eleven intact files stayed unclustered beside a truncated one.

**Cause.** The sorted halves of a group would still overlap, so a sort was never bisected, and all of its files were omitted.

**Fix.** After a failure, each input is read without writing. Only the unreadable ones are omitted, and the partition is planned again. A sort that exceeds the temporary directory still fails whole.

**Cost.** Each failed sort reads its inputs once more.

**Test.** `ErasureCoverageTest.sortsTheIntactFilesBesideAnUnreadableOne`.
