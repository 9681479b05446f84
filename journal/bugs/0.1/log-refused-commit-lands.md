# A refused commit landed

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After a failover, one server refused a transaction for a conflict, and the partitioned one then committed it.

**Cause.** A removal omitted statistics that the transaction needed, and the version with them had expired. Whether a committer still found them depended on its
checkpoint.

**Fix.** The check records the first entry that needed such a lookup. Every round refuses the request once the retention has reached that entry, which depends
only on the log and is never undone. Refusing every expired read version was rejected, because most such transactions need no lookup.

**Cost.** Such a transaction must advance its read version, even where its committer could have decided it. A released server may still accept its copy.

**Test.** `OmittedStatisticsTest.refusesOnEveryCommitterOnceTheStatisticsHaveExpired` in `verification`.
