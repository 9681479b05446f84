# A `WITH` clause hid the constants of a stream

- **Found by:** A model tester.
- **Symptom:** The second of two streams with different constants was refused, if a CTE or a lateral subquery separated the constant from the source.
- **Cause:** `QueryFingerprints` took the reference to a CTE for a leaf, and did not enter a lateral subquery.
- **Fix:** It follows both. The fingerprint of such a query changes as after an edited constant.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.keepsTheWriterIdOfASecondQueryInItsCheckpoint`.
