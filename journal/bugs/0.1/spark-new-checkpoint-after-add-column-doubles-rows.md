# A query's fingerprint changed with its inputs

- **Found by:** A model tester.
- **Symptom:** An unchanged stream wrote its input again from a new checkpoint, after an input had gained a column, or a pattern another match. A session variable had the same effect.
- **Cause:** The fingerprint hashed projections that list all columns, column ordinals, expanded patterns, and operands in the order of unstable hash codes.
- **Fix:** It [hashes only the streaming sources and constant columns](spark-fingerprint-variants-double-rows.md). The first fix hashed the columns that each operator examined,
  which failed for an operator on all columns, such as `dropDuplicates()`.
- **Cost:** As in that file.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.refusesEveryFurtherCheckpointWithoutAWriterId`.
