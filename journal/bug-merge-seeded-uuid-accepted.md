# An assignment ignored the seed of `uuid` and `shuffle`

**Partly open** for a seed of over 32 bits in the DataFrame API.

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `UPDATE t SET token = uuid(1)` stored another value in each run.
- **Cause:** Only the functions that mark an explicit seed were refused. After analysis these two always have one.
- **Fix:** The parsed statement is checked. The DataFrame function `uuid()` calls `uuid(lit(randomLong))`, so the two plans and their origins are equal. A seed that fits 32 bits is refused, which wrongly refuses one unseeded call in 2^32. Refusing a larger one would refuse every call. Honouring it would repeat values whenever a program reuses an unseeded column.
- **Test:** `RowChangeTest.refusesASeedThatAnAssignmentWouldIgnore` and `refusesASmallSeedOfADataFrameFunction`.
