# A reader of a version that expires reports a missing object

**Found by** model-made tests of 0b923a3e, and again by the promise check.

**Symptom.** A query whose version expired after its plan failed with "Object does not exist", like a damaged table, instead of `VersionUnavailableException`. So did `lookup` and `revert`. Once storage failures had become `TablelogException`, the promise check no longer recognized that outcome, and failed whenever its random time travel hit that second.

**Cause.** Only the change feed compared a missing file with the retention horizon.

**Fix.** `StorageFailures.readVersion` checks the retention after a failed read, for queries and lookups. A revert plans its splits again. The promise check recognizes a missing file by the exception's cause, and still requires that the version had expired by then.

**Cost.** One read of the head after a failure.

**Test.** `ExpiringVersionTest`.
