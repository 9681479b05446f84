# The static side of a self-join became a stream

- **Found by:** Model-made tests of cb78466b. 0.2.0 has it too.
- **Symptom:** With Spark Connect, or `STREAM` in SQL, a stream was joined with the static rows of its own table. That side became a stream with the same start option, so the sink lacked rows. In the other order, the query was no stream at all.
- **Cause:** Spark's analyzer caches relations by name, without their options or whether they are streams. A classic DataFrame analyzes each reader separately.
- **Fix:** `ResolveStreams` resolves each stream of a Tablelog table without that cache.
- **Cost:** The checkpoint of such a join has two sources and the state of a stream-stream join, so Spark refuses it for the corrected query. It resumes if the query names both sides as streams, which is what it computed before.
- **Test:** `StreamReferenceTest.joinsAStreamWithTheStaticRowsOfItsTable`.
