# A multi-insert dropped the rows of its later branches

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `FROM s INSERT INTO t WITH (batch 1) ... INSERT INTO t WITH (batch 2) ...` succeeded with only the first branch's rows. Two static overwrites failed with a `ClassCastException`.
- **Cause:** The second target got the first one's options from Spark's relation cache. The write also assumed that it was the root of the plan.
- **Fix:** Each target is [resolved separately](spark-self-read-drops-write-options.md), and each write finds its own command. Before the first commit, the later branches' options are validated, and two branches with one batch id are refused. A branch that reads the target no longer conflicts with the commit of an earlier branch. The branches remain separate commits.
- **Test:** `MultiInsertTest` and `WriteCombinationsTest`.
