# iceberg-spark-counts-null-partition

- **Found by:** A model tester. 9b1592aa has the bug too.
- **Symptom:** **Open.** Iceberg's Spark reader includes the null partition for `store = 1 OR region <> 'eu'`, in both planning modes.
- **Cause:** Probably the reader; not confirmed.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** An expected failure in `interop/test_reader_defects.py`, which the build does not run.
