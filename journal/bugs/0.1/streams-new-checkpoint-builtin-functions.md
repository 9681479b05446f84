# Built-in functions hid the rerun of a stream

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A stream with `to_json`, `uuid()` or a join with Parquet files wrote its input again from a new checkpoint.

**Cause.** Functions that Spark implements as method calls, and static inputs other than tables, left the query without a fingerprint. Random seeds gave each
run another one.

**Fix.** Method calls are hashed by name and arguments, seeds as zero, and static inputs by their paths or values. Tables store the earlier fingerprints, so the
form with the name and seeds is looked up too.

**Test.** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.refusesEveryFurtherCheckpointWithoutAWriterId` and `StoredCheckpointTest.resumesOnlyOriginalCheckpointOfLaterReleases`.
