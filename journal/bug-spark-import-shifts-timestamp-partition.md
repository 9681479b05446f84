# `CALL import` shifted timestamp partitions

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A session in America/New_York wrote the partition 10:00, and read 06:00 after importing it.
- **Cause:** Spark writes a directory's timestamp in the session's time zone, without an offset, and `HivePaths` read it as UTC.
- **Fix:** The procedure passes the session's time zone, so the rows equal those of Spark's own read of the directory. `tablelog import` has no session, and reads such a value as UTC like every other timestamp without an offset. The files do not record their writer's zone.
- **Test:** `ProcedureTest.importsTimestampPartitionsInTheTimeZoneOfTheSession`.
