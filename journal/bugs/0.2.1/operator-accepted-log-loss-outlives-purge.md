# The objects of lost commits outlived a purge

- **Found by:** Model-made tests of the fixes to 0b923a3e.
- **Symptom:** After `checkpoint` had accepted the loss of the newest log objects, `purge` was complete while a lost compaction's file, a lost checkpoint and a log pack held the deleted row.
- **Cause:** Sweeps deleted only under closed leases, and the log had not opened those leases again. A pack was cleared only below the baseline.
- **Fix:** A full sweep also deletes the objects under unopened leases and unpublished export generations, and empties the packs that differ from the log. It decides by a head that it reads after the listing, and spares what is newer than the oldest retained version, so that the log can still be restored. Deleting at the acceptance would miss earlier losses and restored buckets.
- **First attempt:** It kept the export generation after the current one, which may be in progress (`fix2-lost-export-generation-outlives-purge`). If its objects precede the current one's record, the sweep withdraws it and deletes them.
- **Cost:** About 30 requests for each full sweep.
- **Test:** `LostCommitTest`
