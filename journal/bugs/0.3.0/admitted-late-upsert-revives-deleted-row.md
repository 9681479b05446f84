# A late upsert revived a row that SQL deleted

- **Found by:** Model-made tests of 0b923a3e. The erasure guide deleted with `delete`, and a late upsert then brought the person back.
- **Cause:** Only change batches wrote markers.
- **Fix:** `StatementMarkers` gives each row that a `DELETE` or a `MERGE` deletes a marker with its own sequence value. A reload of the same row passes it.
- **Cost:** 0.2.1 rejected this fix for the following history: a row has the value 10 from a wrong clock, an operator deletes it, and the source upserts it with 5. That upsert is now ignored, and reported. The operator lowers the value with `UPDATE`, or reloads with an append or a merge. See [the decision](../../decisions/sequence-rules.md).
- **Elsewhere:** Every interface deletes through the planner. An overwrite, an `UPDATE` of the key and a `Transaction` on files leave no marker.
- **Test:** `StatementMarkerTest`, `DeleteMarkerTest.ignoresALateUpsertAfterASqlDelete`, and Spark's `SequenceColumnTest`.
