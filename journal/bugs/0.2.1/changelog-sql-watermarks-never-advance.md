# changelog-sql-watermarks-never-advance

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** Windows over a SQL changelog never fired, and a temporal join did not wait for it.
- **Cause:** Every subtask marked itself idle before its first split, and nothing marked the reading one active.
- **Fix:** A subtask becomes idle only when the enumerator tells it that another has the changelog, and active when it gets a split. Reserving the changelog for subtask 0 was rejected: a batch job with one slot may run another subtask first.
- **Cost:** The changelog of an empty table holds back the watermark.
- **Test:** `SourceTest.advancesTheWatermarkOfAChangelog`.
