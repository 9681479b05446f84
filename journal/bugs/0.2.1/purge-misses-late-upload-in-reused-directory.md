# `purge` missed a late upload into a reused directory

- **Found by** a model's reading of [an earlier fix](fix6-purge-misses-late-upload-of-replaced-table.md).
- **Symptom.** `t` was dropped, created again and renamed to `former`. After the erasure of the dropped table, its paused writer stored a file or an inbox request. `purge t` was complete, and the object stayed until the next full sweep of `former`.
- **Cause.** `DroppedIncarnations.hasLateUpload` took any file or request as a late one, so it applied only to a directory without a table.
- **Fix.** A drop closes every lease, so a file is the dropped table's if its lease was opened before the drop. The lease that a replacement keeps, and a drop that was undone, do not count. An inbox slot is the dropped table's if its base precedes the drop. The purge sweeps the directory only if it has such an object.
  Including every reused directory was rejected, because each `purge t` would sweep `former` forever, and need the right to write there.
- **Cost.** If another directory has had the name, a purge replays the log of each re-created and renamed table up to its last drop, lists its leases and reads its occupied slots. A damaged log object there yields only a warning.
  `maintain t` searches at every interval, so it omits this, and leaves such an object to the full sweep of `former`.
- **Tests.** `ErasureCoverageTest.purgeDeletesALateUploadOfAnErasedTableInAReusedDirectory` and `purgeClearsALateInboxRequestOfAnErasedTableInAReusedDirectory`, and their neighbour `purgeLeavesAReusedDirectoryWithOnlyTheObjectsOfTheSuccessor`.
