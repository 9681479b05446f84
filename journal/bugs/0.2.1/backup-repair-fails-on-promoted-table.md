# `repair` of a promoted table needed files that were never copied

**Found by** model-made tests of 0b923a3e.

**Symptom.** It failed for the files of a dropped predecessor.

**Cause.** The oldest retained version came only from `retain` records, although a promotion raises it too.

**Fix.** `findHorizon` includes the promotion's `oldest_copied`.

**Cost.** None.

**Test.** `TableRepairTest.repairsAPromotedTableWhosePredecessorWasNotCopied`.
