# The list that `purge` advises names another table's live file

- **Found by** a model-made test of the fixes to 0.2.0.
- **Symptom.** An adopted table was dropped, and the operator deleted its `_tablelog_owner`. Another table imported a file from that root, and took the name. `purge NAME` advised `purge DIRECTORY/ --list-source-files`, which printed that live file.
- **Cause.** `UnlistedSourceFiles` searches a root without a marker, and subtracts only the files of its own directory. An import leaves no marker.
- **Options, not built.** If such a root listed nothing, a purge would be complete while it holds deleted rows, which `SourceErasureTest.deletesAdoptedFilesOnlyUnderItsOwnMarker` forbids. A refusal would withhold the list that the operator needs to complete the purge.
  Subtracting the files of the name's current table would miss every other importer, and needs the right to read that table.
- **Fix.** For a root without a marker, the search also subtracts the retained files of every live or dropped table of the warehouse that may have imported from it. That opens each table, as `adopt` does. A root with a marker refuses imports, and needs no such search.
- **Limit.** A table in another warehouse, or one that the caller may not read, is not seen.
- **Test.** `SourceErasureTest.namesNoLiveFileOfTheCurrentTableUnderADroppedTablesUnmarkedRoot`.
