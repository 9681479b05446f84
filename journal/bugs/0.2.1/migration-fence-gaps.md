# What passes a migration's fence

The manual admitted it.

**Symptom.** A Delta writer without conditional writes overwrote the fence. Its commits were missing from the table, while `adopt` exited with 0 and `verify` found no problem.

**Cause.** Only a warning of `adopt` looked at the fence after the adoption's commit.

**Fix.** `adopt`, its reruns and `verify` fail and name the commit, at three GET requests for a table with a Delta source. They ignore a root without the table's owner marker, which may hold a new table.

**What no fix can prevent.** An unconditional PUT replaces any object, so such a writer also overwrites the commits of other Delta writers. A `VACUUM` or `remove_orphan_files` that has begun deletes only what its snapshot lacks, which would damage the source equally.
A shallow clone leaves no trace in its source, whose own `VACUUM` deletes the same files. The guide's cut-over stops or copies all three.

**Test.** `SourceFenceTest.reportsACommitAfterTheAdoption` and `ignoresTheCommitsOfALaterTableAtTheSameRoot`. `ConcurrentErasureTest` covers the two races of erasure with adopted files, and each test fails without its guards. The early redaction has two, either of which suffices: the limit of the horizon, and the sweep before a redaction.
