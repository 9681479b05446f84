# `purge` did not name the files of a failed task

Found by model-made tests of 0b923a3e. While a Spark application ran, a purge without delays left a deleted row in the file of a failed attempt.

**Cause.** All attempts share one upload. Once it was consumed, its orphans counted as committed.

**Fix.** The backlog compares an open lease's listing with its digest, and otherwise with its commits, as the sweep of a closed lease does. The rest is `UNCOMMITTED_FILES`.
Deleting those files in the full sweep was built and undone: P5 protects every uncommitted object of an open lease, and the simulation reported that.

**Cost.** If the digest differs, the log between the lease's first and last commit is read: once in a purge, and by a server daily, or after each pass while it reports such a delay, for leases as old as the purge age.
A staged file list that a commit omitted is still not counted.

**Test.** `ErasureCoverageTest.purgeNamesTheFileOfAFailedTaskUntilItsLeaseCloses`.
