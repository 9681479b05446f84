# cleanup-purge-of-dropped-table-omits-imported-files

- **Found by:** A model tester.
- **Symptom:** The purge of a dropped table was complete and named no imported file, although those held every row.
- **Cause:** It read the import locations of the head, which a drop clears.
- **Fix:** It also reports the locations of the dropped incarnations that are still retained. A replayed version lacked the location of its own import, so `TableVersion` applies it.
- **Cost:** One version is loaded for each such incarnation.
- **Test:** `PurgeTest.namesTheImportLocationOfADroppedTable`
