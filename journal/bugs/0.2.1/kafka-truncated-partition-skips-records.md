# A truncated partition that grew again skipped records

Found by model-made tests of 0b923a3e.

- **Symptom.** After an unclean election, the resumed task skipped 10 of 15 new records.
- **Cause.** Connect seeks without a leader epoch, which turns off Kafka's check.
- **Fix.** A position stores its last record's epoch, which a second consumer validates before the first commit after a seek, and while the partition is idle. A digest of the record would fail after compaction. The first attempt validated nothing, because a consumer without metadata skips the check; the test with a broker showed that.
- **Cost.** Two more requests for those checks. A position of 0.2.0, or from `PATCH`, has no epoch until its next batch.
- **Test.** `ExactlyOnceTest.refusesATruncatedPartitionThatHasGrownAgain`, `ConnectWorkerTest`.
