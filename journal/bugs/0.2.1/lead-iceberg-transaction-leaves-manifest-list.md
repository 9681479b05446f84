# A transaction's first manifest list outlived a purge

Model-made tests of 0b923a3e found it.

**Symptom.** After a transaction with two appends, `purge` reported `UNCOMMITTED_FILES` for a manifest list with partition bounds.

**Cause.** Only the last snapshot's list got an outcome.

**Fix.** The earlier lists are members of the entry.

**Test.** `IcebergAppendRetryTest.deletesEveryManifestListOfATransaction`.
