# A rollback of the connector repeated a micro-batch

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The first release replayed a micro-batch that the second had committed under a generated writer id.

**Cause.** The first release ignores `tablelog-sink` and `txnAppId`, and uses the query's id.

**Fix.** On a table of format version 1, a new query commits under the query's id, and a fence records its fingerprint. A query with any other id that the first
release would miss takes that release's batch id with a fence before each micro-batch. The first release then refuses a replay, and continues otherwise.

**Cost.** Until the table's upgrade and the query's next restart, the latter queries make two commits for each micro-batch.

**Test.** `StoredCheckpointTest.refusesReplayByFirstRelease`.
