# A Spark write committed files that were in another store

**Found by** a model-made review, and reproduced with a separate executor process.

**Symptom.** An executor had another `AWS_ENDPOINT_URL_S3` than its driver. `INSERT` succeeded, and the table named files that it lacked.

**Cause.** Only the committing process [compared its store](known-k01-same-location-other-endpoint.md) with the table's.

**Fix.** Before it commits, the driver looks up a file that the executor wrote. This also detects a directory that is not shared.

**Cost.** One HEAD for each executor and table in appends and overwrites, and one for each task in row changes and compactions.

**Test.** `CommitMessagesTest` and `RowChangeJobTest.commitsNothingIfTasksUploadToAnotherStore`. Both fail with the lookup removed.
