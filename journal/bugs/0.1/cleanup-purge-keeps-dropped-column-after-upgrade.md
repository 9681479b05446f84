# cleanup-purge-keeps-dropped-column-after-upgrade

- **Found by:** A model tester.
- **Symptom:** `purge` reported `complete`, and a live file kept a struct member or list that was dropped before `upgrade`.
- **Cause:** It judged a file by its added version and its statistics. The upgrade gives old files a new added version, and nested fields have no
  statistics. A writer that commits after the drop has the same effect.
- **Fix:** For a file that the log does not already select, `DroppedColumnSearch` reads the field ids in the footer.
- **Cost:** On a table with dropped columns, each purge reads one footer for each selected file.
- **Test:** `PurgeTest.erasesADroppedColumnWithoutStatisticsFromALaterCommit`
