# A full sweep did not replace a lost baseline

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It exited with 0, and a retained version stayed unreadable. Also found as `cleanup-full-sweep-does-not-repair-baseline`.
- **Cause.** A new baseline needed a later horizon, whose state was loaded from the damaged one.
- **Fix.** `BaselineRecovery` undoes the entries between the horizon and the next checkpoint. The log accepts a baseline at the same sequence with a higher `first_checkpoint_sequence`; earlier releases replay that record, but refuse to commit it. A pass that cannot repair fails. Cost: statistics that only the lost baseline held stay lost, and a repair replays the whole log.
- **Test.** `ErasureTest.repairsTheBaselineOfARetainedVersionInADefaultPass`, and the seeded bug `baseline-replacement-refused`
