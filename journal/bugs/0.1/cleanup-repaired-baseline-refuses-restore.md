# A restore was refused after the repair of a baseline

- **Found by** a model tester.
- **Symptom.** After cleanup replaced a lost baseline, `restore` of a readable version failed with `invalid_input`.
- **Cause.** The repair takes removed files from their removals, which omit statistics. No commit could add such a description, because a columnar part cannot hold it.
- **Fix.** A restore or a new deletion vector may add it, unless the index has the statistics. The file keeps its identity, hash and row ids. A checkpoint writes the part that holds it in the row layout, which every reader accepts.
- **Cost.** While such a file is live, 9b1592aa cannot write a checkpoint or commit a deletion vector for it.
- **Failed attempt.** A build let the restore add a new description without the lost statistics. The file then had one identity and two hashes, so a replay from the baseline did not match the log's digest.
- **Test.** `RepairedBaselineTest.restoresTheVersion` and `erasesARestoredFileThatALaterBaselineHolds`, and `PurgeCommandTest.restoresAndChangesFilesWhoseStatisticsWereLostWithTheBaseline`
