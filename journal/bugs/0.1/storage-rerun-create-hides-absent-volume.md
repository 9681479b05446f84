# storage-rerun-create-hides-absent-volume

- **Found by:** A model tester. 9b1592aa has it too.
- **Symptom:** While a local warehouse's volume was absent, a rerun created the table again. A running writer committed there, and lost that batch when the volume returned.
- **Cause:** A root with another inode was accepted if it had a file with the name of the last one found.
- **Fix:** That file must also have the same modification time.
- **Cost:** If a file system changes the root's inode number while that file is overwritten, the process fails until it is restarted. A copy that keeps times and has the file still passes.
- **Test:** `LocalObjectStoreTest.acceptsAnotherRootOnlyIfItHasTheSameFile`.
