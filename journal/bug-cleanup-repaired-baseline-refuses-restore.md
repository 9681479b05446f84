# A restore is refused after the repair of a baseline

This bug is still open.

- **Found by** a model tester.
- **Symptom.** After cleanup replaced a lost baseline, `restore` of a readable version failed with `invalid_input`.
- **Cause.** The repair takes removed files from their removals, which omit statistics. A commit cannot add such a description.
- **Options, by reading only.** A new description without statistics has another hash, so the restore would not match the version's digest.
  Accepting the omission would stop checkpoints, also those of 9b1592aa, because a columnar part cannot hold such a file.
- **Change.** The refusal names the cause and the alternative: overwrite the table with a query on that version.
- **Test.** `RepairedBaselineTest.restoresTheVersion`, an expected failure.
