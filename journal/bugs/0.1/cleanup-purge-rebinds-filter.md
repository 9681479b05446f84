# A purge's filter changed its column during the purge

- **Found by:** A model tester's lead, reproduced on the command line by a model developer.
- **Symptom:** If the column of `purge --where` was dropped after the rewrite, the command exited with 2, which states that nothing was committed. If another column took its name, the command printed "The deleted rows are erased" while three objects held the value.
- **Cause:** Each rewrite, and the search for deleted values, bound the filter to the head's schema by name.
- **Fix:** A step is repeated if the definition changes while it runs. It selects all rows if the filter no longer binds as it did at the start, or after three such changes.
- **Cost:** Such a purge rewrites every file with deleted rows or a dropped column. Each filtered step has four more requests for the head.
- **Test:** `PurgeTest.completesIfTheFilteredColumnIsDroppedAfterTheRewrite` and `isIncompleteIfAnotherColumnTakesTheFilteredNameAfterTheRewrite`.
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. The filter only sets the order.
