# changelog-self-upsert-loses-concurrent-update

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `INSERT INTO accounts SELECT id, balance + 1 FROM accounts` overwrote a concurrent update, and revived a deleted row. An append with `NOT EXISTS` had the same gap.
- **Cause:** Nothing connected a sink to a source of the same table, so it committed blindly.
- **Fix:** The sink finds such sources in the job's graph. `ReadValidator` checks the commits since their version, and records their filters in the transaction that commits. Compactions and the job's other sinks do not conflict. A bounded job with checkpoints commits in parts, and a conflict would leave a checkpoint that can never commit, so it is refused.
- **Cost:** Such an upsert is applied by the committing task instead of the sequencer, and can fail beside other writers.
- **Test:** `TargetReadTest`.
