# An outer reference or an unused CTE hid the constants of a stream

- **Found by:** A model tester.
- **Symptom:** The second of two streams with different constants was refused if the constant passed through `LATERAL (SELECT x AS region)`, or if an unused CTE named the source.
- **Cause:** `QueryFingerprints` did not pass the left side's constants into a lateral subquery. It also listed the sources of every CTE without a direct reference, with no constants, in case a subquery used it.
- **Fix:** A lateral subquery gets the constants of each branch of its left side. Only referenced CTEs count, because Spark refuses a streaming source in a subquery. The fingerprints of such queries change; no release stored them.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.keepsTheWriterIdOfASecondQueryInItsCheckpoint`.
