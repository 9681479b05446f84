# flink-filtered-first-partition-doubles-rows

- **Found by:** A model tester.
- **Symptom:** The rerun of an unchanged `UNION ALL` wrote the rows of `datagen` or `VALUES` again, once the filter of the other branch matched a `filesystem` partition, or no longer did.
- **Cause:** Flink prunes the empty branch, so one job has a single source. Only a job with several sources recorded each of them alone, and `VALUES` never was.
- **Failed attempt:** A single source was recorded with a `register job` commit. That missed `VALUES`, added a commit to every such job, and exposed `flink-empty-commit-keeps-lease`.
- **Fix:** The writer id of a job with one source starts with that source's hash, so it needs no commit. A job with several sources lists the ids with its sources' prefixes, and one with a single source
  reads the records of the others. `VALUES` is hashed with each projection that reads it, which may hold its rows. Two single-source jobs still differ by their operators, and two jobs
  with other sources may still share `VALUES`.
- **Cost:** Up to three lookups or listings of writer ids for each such source at a start without state, and one empty commit for `VALUES` beside other sources. A job that reads such a source alone
  and one that reads it with others each need a `writer-id` (`flink-join-with-loaded-source-refused`).
- **Limits:** The listing needs servers of this release. The id of a single-source job that ran before 1e0ee10c has no source hash, so its rerun with a second source still doubles the rows.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `SqlTest.refusesARerunThatGainsASecondSource` and `refusesARerunThatLosesItsSecondSource`.
