# flink-digest-covers-intermediate-changes

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** Without checkpoints, a failover after the commit could report other rows for an aggregation with an equal result.
- **Cause:** The digest and the count in the source id covered intermediate changes, which depend on timing.
- **Fix:** A retraction subtracts its row from the digest, and the source id of upserts has no count.
- **Cost:** None.
- **Test:** `ChangeWriterTest.givesEqualResultsOneSourceIdWhateverTheirIntermediateChanges`.
