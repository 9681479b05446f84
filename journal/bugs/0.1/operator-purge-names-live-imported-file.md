# operator-purge-names-live-imported-file

- **Found by:** A model tester.
- **Symptom:** A complete `purge` advised the deletion of an imported file that the head or a retained version lists. The advice came with the fix of
  known-k33.
- **Cause:** The search skipped log objects that only add files, and did not compare a removal with the erased part of the log.
- **Fix:** It names a file only if its last removal is in the part of the log that a complete purge has erased, and the head does not list it.
- **Cost:** One scan of the file index, if an imported file was removed.
- **Test:** `PurgeTest.namesNoImportedFileThatARestoreHasAddedAgain`, `namesNoFileThatANewTableHasImportedAgain` and
  `namesNoImportedFileOfARetainedVersion`
