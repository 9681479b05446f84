# spark-fingerprint-variants-double-rows

- **Found by:** A model tester.
- **Symptom:** **Open.** A new checkpoint doubles rows after a join input gains a column name of the other, after one of two path patterns gains a
  match, or after an edit without input.
- **Cause:** `UsedColumns` numbers the columns of one name, several paths are hashed after their expansion, and only a micro-batch stores a
  fingerprint.
- **Fix:** None was attempted.
- **Cost:** None.
- **Test:** `StreamWriterIdTest.refusesNewCheckpointAfterAnEditWithoutInput`, which is expected to fail.
