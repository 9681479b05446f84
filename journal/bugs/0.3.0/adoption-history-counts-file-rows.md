# Results and the history counted the rows of touched files

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** An upsert of one row in a file of 100,000 reported 100,000 rows added and removed.
- **Cause:** The log had only totals of files, and a new vector replaces its file.
- **Fix:** Statements and change batches log their counts as annotations. For an entry that only adds files, they are derived. Other entries, and those of earlier releases that remove rows, report none instead of a wrong number.
- **Test:** `UpsertCommandTest.keepsTheColumnsOfTwoJobsAndCountsTheChangedRows`, and `KeyedModelTest`, which checks the counts of every batch and statement.
