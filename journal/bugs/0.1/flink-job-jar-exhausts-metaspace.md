# flink-job-jar-exhausts-metaspace

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** With the connector in each job's jar, the 11th job exhausted the task manager's metaspace.
- **Cause:** The threads of `SystemScheduler` never ended, and kept their class loader.
- **Fix:** Its threads end after 12 idle seconds. That alone did not help on S3, where the SDK's timeout of a response stream starts
  another permanent thread, so reads disable that timeout. The socket timeout still applies.
- **Cost:** A process starts threads again after an idle period.
- **Test:** `TaskManagerResourcesTest.leavesNoThreadThatKeepsTheClassLoaderOfAJob` and `S3FailureTest.readsWithoutTheTimeoutThreadOfTheSdk`.
