# Staging gave up after 5 s

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A commit with a long file list failed in a storage outage of 15 s.

**Cause.** Only routed requests were retried until the request timeout.

**Fix.** `StorageCalls` retries staging, the check of foreign files, `getId` and the change feed's lists in the same way.

**Cost.** Each such step has its own timeout, so a commit can take longer than one.

**Test.** `TableHandleTest.stagesAndReadsALongFileListAcrossStorageOutages`.
