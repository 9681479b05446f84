# A stream skipped the appends of a catch-up

**Found by** model-made tests of 0b923a3e.

**Symptom.** With `skip-change-commits`, as the error advised, a stream of a followed table omitted every row that was appended beside an `OPTIMIZE`.

**Cause.** A catch-up is one commit, and the stream took any commit that removes a file for a row change.

**Fix.** A migration step that removes files and adds new rows is never skipped, in Spark and in Flink. The error names `ignore-changes` and the change feed. Splitting the catch-up was rejected, because readers would see versions that the source never had.

**Cost.** Such a stream must read rewritten rows again, or the feed.

**Test.** `FollowedTableStreamTest`, and Flink's `SourceTest.neverSkipsACatchUpThatMayAppendRows`.
