# flink-path-spelling-doubles-rows

- **Found by:** A model tester.
- **Symptom:** A job wrote its files again after its path had changed from `/data/input` to `file:///data/input`.
- **Cause:** The fingerprint had the URI as written.
- **Fix:** It omits the scheme. Relative paths, links and default authorities are still compared as written.
- **Cost:** Equal bucket and directory names in two kinds of store count as one source.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
