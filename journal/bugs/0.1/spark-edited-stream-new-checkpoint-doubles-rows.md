# An edited stream wrote its input again from a new checkpoint

- **Found by:** A model tester.
- **Symptom:** A query was edited, continued from its checkpoint, and then lost that checkpoint.
- **Cause:** Only the first micro-batch stored a fingerprint.
- **Fix:** Each run without `writer-id` computes its fingerprint, and commits a fence that leads from it to the checkpoint's writer, unless one exists. That costs one empty commit for each edit of its [sources or constant columns](spark-fingerprint-variants-double-rows.md).
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.refusesEveryFurtherCheckpointWithoutAWriterId`.
