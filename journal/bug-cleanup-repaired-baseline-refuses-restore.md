# A restore is refused after the repair of a baseline

This bug is still open.

- **Found by** a model tester.
- **Symptom.** After cleanup replaced a lost baseline, `restore` of a readable version failed with `invalid_input`.
- **Cause.** The repair takes removed files from their removals, which omit statistics. A commit cannot add such a description.
- **Failed attempt.** A build let the restore add a new description without the lost statistics. The restore committed, but the file then had one identity and two hashes.
  After a replay from the baseline, the index did not match the log's digest, and no checkpoint could be written, which is worse than the refusal.
- **Another option, by reading only.** Accepting the omission would stop checkpoints, also those of 9b1592aa, because a columnar part cannot hold such a file.
- **Change.** The refusal names the cause and the alternative: overwrite the table with a query on that version.
- **Test.** `RepairedBaselineTest.restoresTheVersion`, an expected failure.
