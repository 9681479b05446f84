# changelog-hot-key-blocks-job

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A checkpoint with over 5,000,000 changes or 512 MiB of one key could never commit.
- **Cause:** A large batch is divided only by key, so that key's shard exceeded the limits of a change batch.
- **Fix:** The committer omits superseded changes from each chunk, and while it reads a shard, so stored checkpoints commit too. `EffectiveChanges` keeps a key's last delete, and the last upsert of each set of fields after it.
- **Cost:** One more pass over the keys of a divided batch.
- **Test:** `UpsertLimitsTest.commitsAKeyWhoseChangesExceedTheSizeOfABatch` and `EffectiveChangesTest`.
