# flink-previous-server-pruned-rerun-doubles-rows

- **Found by:** A model tester.
- **Symptom:** Through a server of 9b1592aa, a statement with two sources was rerun with one branch pruned, and left 9 rows for 5 ids.
- **Cause:** The aliases of the remaining source were sought with `listWriterIds`, which is empty on such a server.
- **Fix:** They are read by their exact id, as in `flink-previous-server-misses-former-writer-id`, at the same cost.
- **Limits:** If the first run was the pruned one, or the common source is `VALUES`, only a prefix of the id is known. Those reruns are recognized only by servers of this release, or in direct mode.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
