# flink-previous-server-misses-former-writer-id

- **Found by:** A model tester.
- **Symptom:** A regression of 1e0ee10c. A job with one `datagen` source had finished with an older connector. Its unchanged rerun through a server of 9b1592aa left 8 rows for 4 ids.
- **Cause:** That commit added the source's hash to the writer id. The former id was sought with `listWriterIds`, which is empty on such a server.
- **Fix:** A fingerprint keeps complete hashes apart from prefixes. The writer ids and aliases of the former are read with `findLastBatch`, which that server has.
- **Cost:** At a start without state, two lookups replace each such listing.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
