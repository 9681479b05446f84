# `SET c = _file` stored a file that compaction had removed

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** After a concurrent compaction, the update committed the row's former `_file`, `_pos` or `input_file_name()`.
- **Cause:** A bare hidden column was left out of the precomputing query, and `ReadSet` did not know the functions, so the statement ignored the compaction. It did so too if the name was spelled `_FILE`.
- **Fix:** All of these make the statement depend on the file layout, so it runs again. Such a statement also reads the concurrent commits before its first commit attempt, because the log refuses nothing for the compaction of a file that was only read. One round trip remains in which such a compaction is missed; closing it needs a new conflict rule in the log.
- **Test:** `RowChangeTest.assignsTheRowAddressOfTheVersionBeforeItsCommit` and `runsAgainIfCompactionMovesARowToAPositionThatItSelects`.
