# `maintain --once` listed a view as a table

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** Its result had a row for the name of a view.
- **Cause.** A view releases its name in the log under `NAME/`, and any cleaned log counted as a table.
- **Fix.** Only a log with a version counts.
- **Cost.** A worker reads the erasure backlog after it cleans a directory in which it has not yet found a table.
- **Test.** `ErasureCoverageTest.reportsNoStatusForTheDirectoryOfAView`
