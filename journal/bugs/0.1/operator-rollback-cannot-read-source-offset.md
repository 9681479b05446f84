# The first release could not read a newer source offset

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After a rollback of the connector, a stream failed with an invalid offset.

**Cause.** Offsets had three more fields, and the first release parses them strictly.

**Fix.** A stream that has the first release's offsets keeps their format until its source table is upgraded. The first release still refuses a stream that a
later one started.

**Cost.** Until then, the offsets lack the table's id, so the checkpoint of another table is not detected.

**Test.** `StoredCheckpointTest.keepsOffsetFormatOfFirstReleaseUntilUpgrade`.
