# fix12-kafka-resume-inside-transaction-loses-row

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** If Debezium resumes between the insert of a new row and the delete of its key's former row, the sink deletes the new row.
- **Cause:** The repetition lacks the insert, so the key does not count as shared.
- **Open:** As a case of [kafka-deferrable-key-loses-row](../0.3.0/kafka-deferrable-key-loses-row.md), since a commit between the two events loses the row already at the first delivery. No separate fix was tried.
- **Test:** `KeyUpdateTest.keepsTheNewRowIfDebeziumResumesAtTheDeleteOfTheDisplacedOne`, an expected failure.
