# The rerun of an import ignored another time zone

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** After an import with `--time-zone UTC`, a rerun with `Asia/Tokyo` reported a duplicate, and the table kept the times of UTC.
- **Cause:** The derived batch id covered only the names and sizes of the files.
- **Fix:** It also covers the partition values that differ from those of UTC. A rerun with other values is therefore a new batch, which the log refuses as an overlap. Earlier releases assumed UTC, so their imports keep their ids.
- **Cost:** One more footer is read. A rerun needs the zone too, unless that was UTC.
- **Test:** `RowCommandsTest.neverShiftsTimestampPartitionOfAnotherTimeZone` and `repeatsImportInAnotherTimeZoneIfFilesStoreThePartition`
