# A committed and deleted file was reported as never written

**Found by** a seed of the simulation.

**Symptom.** Committing it under another batch id threw `IllegalArgumentException` instead of `FilesAlreadyAddedException`.

**Cause.** The client assumed that cleanup deletes nothing under an open lease.

**Fix.** A missing file of a consumed upload is refused as already added, once any version has expired.

**Cost.** None.

**Test.** `TableHandleTest.refusesFilesOfAnOpenLeaseThatWereCommittedAndThenDeleted`.
