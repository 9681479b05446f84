# A repeated Iceberg append was told to write its rows again

Model-made tests of 0b923a3e found it.

**Symptom.** After a lost response and the release of the lease, the repetition got status 400 and "write new files", which doubled the rows.

**Cause.** The manifest list's lease was checked before the files' outcomes.

**Fix.** Manifests are read under a closed lease too, and only a new data file needs an open one. If a manifest has been deleted, the refusal says to repeat the same files after a new load.

**Test.** `IcebergAppendRetryTest.acceptsRepeatedFilesUnderAReleasedLease`.
