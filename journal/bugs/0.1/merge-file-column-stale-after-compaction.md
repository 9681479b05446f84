# `SET c = _file` stored a file that compaction had removed

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** After a concurrent compaction, the update committed the row's former `_file`, `_pos` or `input_file_name()`.
- **Cause:** A bare hidden column was left out of the precomputing query, and `ReadSet` did not know the functions, so the statement ignored the compaction. It did so too if the name was spelled `_FILE`.
- **Fix:** All of these make the statement depend on the file layout, so it runs again. Its commit request has `depends_on_file_layout`, with which read predicates also conflict with a compaction. No existing rule expressed that: a reservation expires, and only a compaction may remove and add a file unchanged. The statement also reads the concurrent commits before its first attempt, because a server of an earlier release ignores the field.
- **Test:** `RowChangeTest.assignsTheRowAddressOfTheVersionBeforeItsCommit` and `runsAgainIfCompactionMovesARowToAPositionThatItSelects`, `RowChangeJobTest.runsAgainIfCompactionDirectlyPrecedesALayoutDependentCommit` and `FileLayoutTest`.
