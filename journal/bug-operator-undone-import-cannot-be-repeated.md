# The advice for an undone import failed

Model-made directed tests of 9b1592aa found it.

**Symptom.** The rerun advised a new batch number, which the log then refused as an overlapping import.

**Cause.** All operations shared one warning, but a table imports a location only once.

**Fix.** The warning advises restoring the import's version, or appending the files. The rule stays: it is part of the replayed state, and compacted copies of the rows can return through another restore.

**Test.** `RowCommandsTest.advisesRestoreForUndoneImport`, in which the repeated import is an expected failure.
