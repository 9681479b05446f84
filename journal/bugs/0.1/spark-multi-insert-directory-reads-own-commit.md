# A branch of a multi-insert read the commit of an earlier one

- **Found by:** A model tester.
- **Symptom:** After a branch that overwrote the source, an `INSERT OVERWRITE DIRECTORY` branch got no rows. So did a branch into a table with a V1 write, such as one of JDBC or Delta Lake. An overwrite also removed a concurrent append that such a branch had not copied, and a rerun emptied the directory.
- **Cause:** These commands hold their query as an argument, not as a child. Spark plans it when the branch runs, at the table's head, and no rule or read set saw it.
- **Fix:** `PlanMultiInserts` pins these queries to the versions that the other branches read. Their scans count as reads of the statement. In a rerun the committed branches go first, so that their [check](spark-multi-insert-rerun-reads-own-commit.md) precedes every write.
- **Cost:** One more load of each table for each such query, and one more batch lookup for each branch with a batch id.
- **Test:** `MultiInsertTest`: the tests with a directory or a V1 write.
