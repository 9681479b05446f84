# The sink skipped records that retention had deleted

Found by model-made tests of 0b923a3e.

- **Symptom.** The task resumed after ten deleted, unread records, and stayed `RUNNING`.
- **Cause.** Connect's consumer moves an offset that is out of range, and the sink refused only offsets that decrease.
- **Fix.** At a gap, and for an idle partition, the task compares its position with the log's start offset. A deleted transaction marker or filtered record would look like a loss, so an idle partition's position moves past them with an empty batch, once a second consumer has seen no record there. Requiring consecutive offsets would refuse compacted topics.
- **Cost.** A few requests to Kafka every 5 s for idle partitions, and one empty commit after a burst that ends with a marker. If retention deletes a marker that the sink had no time or right to pass, the task fails although no record is lost.
- **Test.** `ExactlyOnceTest.refusesToSkipRecordsThatRetentionDeleted`, and `ConnectWorkerTest` with a broker.
