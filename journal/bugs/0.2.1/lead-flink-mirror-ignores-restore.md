# lead-flink-mirror-ignores-restore

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A copy with a sequence column kept a row that a restore of its source had undone.
- **Cause:** The restore lowers sequence values, so the copy ignored its changes as late.
- **Fix:** The sink refuses a table's changelog for a target with a sequence column, unless `allow-ignored-changes` declares that ignoring is intended, as in a merge of several tables. Failing only at a lowered value was rejected: a writer cannot see that an insert is below the marker of an earlier checkpoint.
- **Cost:** Such a job needs a target without that column, or the option, also to resume.
- **Test:** `ChangeOrderTest.refusesToCopyAChangelogToATableWithASequenceColumn`.
