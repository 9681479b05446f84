# A lost baseline and checkpoint lose the table

Still open if both are lost before a cleanup pass runs. No fix can open such a table, because the information is gone: `ErasureTest.keepsTheValuesOfALiveFileOutOfTheRedactedLog` shows that a
live file's partition value is in no other metadata. The log's digests need the exact descriptions, and the data files do not determine those: a Java writer chooses its own statistics and partition values, and an imported file's
location survives only as a hash. Keeping the descriptions in the log would break erasure, since an object is redacted once. A further copy would need a prefix in which cleanup may delete, so a backup of only
`log/` and `data/` would lack it too. `OpenCleanupBugsTest` has the expected failure.

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Every command failed, although all log objects and data files existed.
- **Cause.** Redaction leaves the descriptions of old files only in the baseline and the checkpoints. A lost baseline was noticed only by a requested full sweep.
- **Fix.** Every pass checks the baseline and [repairs it](bug-operator-full-sweep-keeps-damaged-baseline.md), so that a later loss of the checkpoint costs only time. Cost: two requests for each pass.
- **Test.** `ErasureTest.repairsTheBaselineOfARetainedVersionInADefaultPass`
