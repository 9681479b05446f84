# repair could not rebuild the baseline of a migrated table

Model-made tests of 0b923a3e found it.

**Symptom.** It reported intact adopted files as missing.

**Cause.** Their descriptions came from the source's metadata, so none that `repair` derived had the logged hash.

**Fix.** An inspected file's description now depends only on the file, and `repair` derives it again. That cannot help with the source's statistics, which 0.2.0 and `--inspect-sample` keep, with files outside the root, or with partition values that only the source's log had. A logged hash of path and partition lost, because it could be enumerated after an erasure.

**Test.** `MigratedRepairTest`.
