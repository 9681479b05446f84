# The revert of a replacement emptied the table

**Found by** model-made tests of 0b923a3e.

**Symptom.** `revert` of a `REPLACE TABLE` with other columns succeeded, and left no rows.

**Cause.** The feed shows only the new rows, because the drop is another entry.

**Fix.** `revert` refuses a version whose log object drops the table two versions earlier. A creation after a separate drop can still be reverted.

**Cost.** One GET for each revert.

**Test.** `RevertTest.refusesReplacementButNotCreationAfterADrop`.
