# The advice for an undone import failed

Model-made directed tests of 9b1592aa found it.

**Symptom.** The rerun advised a new batch number, which the log then refused as an overlapping import.

**Cause.** All operations shared one warning, but a table imports a location only once.

**Fix.** The warning advises restoring the import's version, or appending the files. The rule stays: it is part of the replayed state, and compacted copies of the rows can return through another restore.

**Why the rest stays.** Only two kinds of entry can add a file outside the table's directory. An `IMPORT` is refused by `RecordRules` for any overlap, and its files must lie inside its location, so no other spelling passes. A `RESTORE` must yield exactly the files of a retained version. A new rule would make the released binaries replay the same log to another state, so it needs a new format version. No such attempt was built.

**Test.** `RowCommandsTest.advisesRestoreForUndoneImport`, in which the repeated import is an expected failure.
