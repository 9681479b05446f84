# Cleanup and `purge` ignored who owns an adopted root now

Model-made tests gave both leads.

**Symptom.** The cleanup of a dropped table deleted the source's files after the operator had removed the fence and `_tablelog_owner` to use the source again. `purge --list-source-files` named the live files of another adopted table at the same root, or in a subdirectory.

**Cause.** Both trusted the root that the table's header records.

**Fix.** Cleanup deletes an adopted file only while the marker names the table, at one GET request for each step with such files. Without a marker, `purge` lists the kept files and is incomplete.
The list omits a directory with another table's marker, at a second listing of the root. `keepsCommitFilesOfAnotherDeltaTableAtTheRoot` expected that table's commit files in the list, and now expects none.

**Test.** `SourceErasureTest.deletesAdoptedFilesOnlyUnderItsOwnMarker` and `namesNoFileOfAnotherAdoptedTableUnderTheRoot`.
