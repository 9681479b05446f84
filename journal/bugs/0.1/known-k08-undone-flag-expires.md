# An undone batch was not reported once its restore had expired

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** Its rerun had `undone: false`, although its rows were absent.

**Cause.** A duplicate considered only the restores that the table state lists.

**Fix.** It reads the log for the others, as `findUndoingRestore` does. Keeping them in the header would change the state digest.

**Cost.** The rerun of a batch that is older than the retention reads the entries from it to the oldest retained version, [if an earlier release has logged them](log-late-duplicate-scans-log.md).

**Test.** `TableHandleTest.reportsAnUndoneBatchAfterItsRestoreHasExpired`.
