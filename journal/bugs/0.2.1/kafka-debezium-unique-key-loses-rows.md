# A table keyed by another unique column lost rows

Found by model-made tests of 7792c694.

- **Symptom.** The source's key was `id` and the table's `email`. After rows were deleted and inserted with new ids, half of them were missing.
- **Cause.** The delete and the insert had different record keys, so they were in different partitions, which commit in any order.
- **Fix.** An event outside partition 0 fails the task unless its record key is a part of the table's key, or `tablelog.source.partitioned-by-table-key` is set. Comparing the event with the stored row was rejected, because another task can change that row before the commit.
- **Cost.** A table with a narrower key that is right, such as `id` for the source's `(id, created_at)`, needs that declaration. So do events without a key.
- **Test.** `RecordKeyTest.refusesEventsOfSeveralPartitionsWithAnotherKey`, and its two neighbours.
