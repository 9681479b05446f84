# The rerun of an expired batch read the log

**Found by** a model tester.

**Symptom.** A duplicate needed one GET for each log object between its commit and the retention horizon.

**Cause.** [The fix for expired restores](known-k08-undone-flag-expires.md) searched all of those entries.

**Fix.** Each log object has a `restore_bound_version`, so a search moves from one restore to the previous one. It is outside the state, and a released writer
omits it, which only ends the chain. A field of the header was rejected, because such a writer would keep it without updating it.

**Cost.** A few bytes in each log object. Entries up to an object of an earlier release are still read.

**Test.** `TableHandleTest.findsExpiredRestoresWithoutReadingTheEntriesBetweenThem`, and a seeded bug.
