# A failed `CALL compact` kept its lease

- **Found by:** A model tester, on 6a28fa52.
- **Symptom:** After the Spark job of a compaction failed, the driver renewed the transaction's lease until the application ended.
- **Cause:** `SparkException` is a checked exception that Scala does not declare. The compactor closed its transaction only for unchecked ones.
- **Fix:** It closes the transaction for any `Throwable`.
- **Test:** `ProcedureTest.releasesTheLeaseOfACompactionWhoseJobFails`.
