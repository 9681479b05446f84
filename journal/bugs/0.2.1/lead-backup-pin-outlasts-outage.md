# A continuous backup kept its pin during an outage of the replica

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** While the replica's store was unreachable, no version of the source expired, and no deleted row was erased.
- **Cause:** Only a successful copy released a pin.
- **Fix:** A copy that an outage ends releases it too. Copying is correct without one.
- **Cost:** After an outage that outlasts the retention, the copier checks every live file, and the replica's history starts again.
- **Test:** `BackupTest.releasesItsPinDuringAnOutageOfTheReplica`
