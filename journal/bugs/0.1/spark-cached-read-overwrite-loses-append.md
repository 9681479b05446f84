# An overwrite from cached rows deleted another job's append

**Found by** a model tester.

**Symptom.** A cached DataFrame of a cached table overwrote that table without a conflict, although its rows lacked a later append.

**Cause.** The read version came from the analyzed plan. Spark moves that plan to another version before it computes the cached rows.

**Fix.** The reads come from the optimized plan that the cached physical plan links to.

**Test.** `CachedTableTest.refusesOverwriteFromRowsOfCachedVersion`.
