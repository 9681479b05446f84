# A consumer resumed in another table of the name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** `changes T --from N` succeeded after another table had been renamed to `T`, although N was a version of the dropped one. So did a start after a rename and a new creation, also in Spark and Flink.

**Cause:** Only a drop in the same directory was detected. Every directory numbers its versions from 1.

**Fix:** A catalog entry stores the highest version that earlier tables had under its name (`NameSuccession`), and a start up to that version is refused unless the table is named by its directory. Refusing only the versions before the rename would miss a predecessor with more versions than the new table had then. It costs a read of the catalog for each such start, and a consumer of the new table must use `DIRECTORY/` until it passes the bound. Entries of 0.2.0 have no bound, and refuse every start until `upgrade-warehouse` refreshes them.

**Test:** `ChangedRowsCommandTest`, `RenamedTableTest` in Spark, and `SourceTest` in Flink.
