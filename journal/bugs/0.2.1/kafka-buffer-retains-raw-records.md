# The sink's buffer retained uncounted serialized records

Found by model-made tests of 0b923a3e.

- **Symptom.** With a transform that drops a large field, a backlog exhausted the worker's heap.
- **Cause.** Connect's record references the consumer's, and the buffer counted only the converted key and value.
- **Fix.** The buffer also counts the serialized record, which it finds by reflection. A plain copy would free it, but the dead-letter queue would then get the transformed record.
- **Cost.** Commits of large serialized records are smaller.
- **Test.** `RecordTest.countsSerializedRecordsInTheSizeOfItsBuffer`.
