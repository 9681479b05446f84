# The cleanup of a copied warehouse deleted the original's adopted files

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** After a compaction and a cleanup in the copy, every query of the original failed with a missing file.
- **Cause.** `RootOwnership` compared only the marker's table id, which a copy shares.
- **Fix.** It also compares the location, with symbolic links resolved. From another location, cleanup keeps the files, and `purge` empties no commit file, names no object, and is incomplete.
- **Cost.** A moved warehouse looks like a copy, so its operator must change the location in the marker.
- **Test.** `SourceErasureTest.changesTheRootOnlyFromTheLocationInItsMarker`
