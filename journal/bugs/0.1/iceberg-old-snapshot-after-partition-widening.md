# pyiceberg could not filter a snapshot with narrower partition bounds

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `struct.error` on an older snapshot, after a partition column became a `bigint`.
- **Cause.** pyiceberg decodes every snapshot's bounds by the current types.
- **Fix.** A load omits those snapshots, so every reader needs `T:vN` for them. They stay listed after another column is widened, where only pyiceberg's filters by that column fail.
- **Test.** `SnapshotsTest.reachesAVersionWithNarrowerPartitionBoundsOnlyByName`
