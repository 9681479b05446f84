# spark-multi-insert-directory-reads-own-commit

- **Found by:** A model tester.
- **Symptom:** **Open.** After a branch that overwrites the source, an `INSERT OVERWRITE DIRECTORY` branch gets no rows.
- **Cause:** Probably Spark plans that branch's query again when it runs, at the table's head. The checks of a multi-insert see only Tablelog's
  writes.
- **Fix:** None was attempted.
- **Cost:** None.
- **Test:** `MultiInsertTest.readsTheSameVersionInADirectoryBranch`, which is expected to fail.
