# The first import of a table still ignored another time zone

- **Found by:** A model tester, while testing [the first fix](rows-import-rerun-ignores-time-zone.md).
- **Symptom:** After `create` and an import in UTC, a rerun in another zone was a duplicate.
- **Cause:** The lookup of the import that created the table used the writer id without the zone, and also finds an import in version 2.
- **Fix:** `ImportSource.deriveWriterId` includes the zone for every caller.
- **Cost:** None.
- **Test:** `RowCommandsTest.neverShiftsTimestampPartitionOfAnotherTimeZone`
