# The advice for an undone import failed

Model-made directed tests of 9b1592aa found it.

**Symptom.** The rerun advised a new batch number, which the log then refused as an overlapping import.

**Cause.** All operations shared one warning, but a table imports a location only once.

**Fix.** The warning advises restoring the import's version, or appending the files. The repeated import is still refused.

**Failed attempt.** Only the committer checks the overlap, so a prototype accepted it on a table without live files. Import, delete, restore, checkpoint and `verify` then worked.
But after a change of `statistics.column-count`, the second import gave the path another content hash, and `restore` refused the retained version of the first import. The prototype was undone.

**What is left, by reading only.** `RestoreJob` and `FileLookup` must allow several content hashes for one path, and the committer must prove that restores undid every overlapping import.
An earlier release gives a final refusal for the same request, so the protocol must also keep a delayed copy from landing through a newer server.

**Test.** `RowCommandsTest.advisesRestoreForUndoneImport`, in which the repeated import is an expected failure.
