# A transaction without conflicts starved

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** Beside 130 unrelated removals a second, a commit timed out.

**Cause.** Each log object had a removal whose omitted statistics needed a check outside the loop, and the next object was written meanwhile.

**Fix.** From its second postponement on, a request is decided first, and a round waits until its check has reached the head.

**Cost.** Other commits wait for that check, which is usually in memory, for at most 100 ms for each postponement.

**Test.** `OmittedStatisticsTest.commitsWhileEveryLogObjectHasAnUnrelatedRemoval` in `verification`.
