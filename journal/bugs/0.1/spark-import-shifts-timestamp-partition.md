# `CALL import` shifted timestamp partitions

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A session in America/New_York wrote the partition 10:00, and read 06:00 after importing it.
- **Cause:** Spark writes a directory's timestamp in the session's time zone, without an offset, and `HivePaths` read it as UTC.
- **Fix:** The procedure passes the session's time zone, so the rows equal those of Spark's own read of the directory. The command line and Java have no session, and the files do not record their writer's zone, so they refuse such a directory unless the caller gives the zone. The zone is part of the key of the import's journal, so a resumed import cannot mix two.
- **Cost:** An import that relied on UTC must pass `--time-zone UTC`.
- **Test:** `ProcedureTest.importsTimestampPartitionsInTheTimeZoneOfTheSession`, `RowCommandsTest.neverShiftsTimestampPartitionOfAnotherTimeZone` and `ImportTest.resumesNoProgressOfOtherTimeZone`.
