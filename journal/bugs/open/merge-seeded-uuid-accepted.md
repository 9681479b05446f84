# An assignment ignored the seed of `uuid` and `shuffle`

**Partly open** for a seed in the DataFrame API that Spark could have generated.

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `UPDATE t SET token = uuid(1)` stored another value in each run.
- **Cause:** Only the functions that mark an explicit seed were refused. After analysis these two always have one.
- **Fix:** The parsed statement is checked. The DataFrame function `uuid()` calls `uuid(lit(randomLong))`, so the two plans and their origins are equal. A seed that fits 32 bits is refused, which wrongly refuses one unseeded call in 2^32. A larger one is refused unless `Random.nextLong`, which Spark calls, can return it, as it can one long in 2^16. No fix is possible for those values, nor for large seeds from Spark Connect, whose clients have other generators: an unseeded call can send the same plan. Honouring the seed would repeat values whenever a program reuses an unseeded column.
- **Proof for the remainder:** Take the seed that an unseeded call has drawn, and pass it to the seeded form. In PySpark 4.1.2, the two column nodes of `rand`, and of `uuid`, have equal content and equal origin stack traces. With Spark Connect, the two messages of `rand` are equal byte for byte. So the connector must treat both alike, and cannot refuse the one without refusing the other, which the manual promises to run. It cannot make both repeatable either, because a value depends on the position of its row in the evaluation, and a row change has no fixed order.
- **Test:** `RowChangeTest.refusesASeedThatAnAssignmentWouldIgnore` and `refusesASmallSeedOfADataFrameFunction`, and `GeneratedSeedsTest`. `RowChangeTest.appliesTheSeedOfADataFrameFunction` is expected to fail.
