# A new table refused running Iceberg streams after a promotion

A model-made review of 0b923a3e found it.

**Symptom.** A table that was created under the name of a dropped, promoted one refused every epoch above 0.

**Cause.** The check used the promotion id, which outlives a drop.

**Fix.** It applies only if the promotion followed the start of the table's batch scope. A promoted table itself still refuses a stream that it has never seen, because the promotion may have lost all of its epochs.

**Test.** `IcebergAppendRetryTest.acceptsARunningStreamInATableCreatedAfterAPromotion`.
