# flink-restart-after-restore-cannot-resume

- **Found by:** A model tester who tried to break the fix of `flink-rerun-without-state-appends`. No release had it.
- **Symptom:** A job that started anew after a table restore could not resume from a savepoint taken before its first commit.
- **Cause:** It continued the former run's numbers, so that run's undone batch looked like its own predecessor.
- **Fix:** Such a start first commits an empty batch, which is its predecessor.
- **Cost:** One empty version.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced this mechanism: a reload after a restore needs a `writer-id`. See `RerunTest.requiresAWriterIdToReloadARestoredTable`.
