# A stream of an earlier release wrote its input again from a new checkpoint

**Found by** a model tester.

**Symptom.** A stream without `writer-id` that 667468c had started lost its checkpoint, and the new checkpoint doubled its rows.

**Cause.** The table had only the writer id `spark-QUERY_ID`, which does not identify the query.

**Fix.** A resumed checkpoint commits a fence under its fingerprint, and then an empty batch that registers its writer. That alone misses a checkpoint that is
lost first, and nothing stored tells that case from another query. So a new checkpoint lists the table's writers, and is refused while an unregistered one
may have rows. Searching the history was rejected, because it has tens of millions of entries; the read request has a new field for the listing.

**Cost.** Up to two empty commits for each such query, and one for each new query that does not repeat its input. A table with a retired, unregistered writer needs a
`writer-id` for each new query. A server of an earlier release lists no writers, so the check passes there.

**Test.** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StoredCheckpointTest.refusesNewCheckpointAfterAQueryOfTheFirstRelease` and `keepsTheWriterIdOfAResumedCheckpoint`.
