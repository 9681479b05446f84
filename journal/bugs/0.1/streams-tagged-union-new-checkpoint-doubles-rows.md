# streams-tagged-union-new-checkpoint-doubles-rows

- **Found by:** A model tester.
- **Symptom:** A union of tagged sources wrote them again from a new checkpoint, after it had gained or lost a branch.
- **Cause:** Each source's fingerprint had the constants of the whole plan.
- **Fix:** It has only those between that source and the sink. Queries with different sets of constant columns count as one.
- **Cost:** One listing of writer ids for each source of a new checkpoint.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.refusesEveryFurtherCheckpointWithoutAWriterId`.
