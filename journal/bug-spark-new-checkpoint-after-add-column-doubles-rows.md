# A query's fingerprint changed with its inputs

- **Found by:** A model tester.
- **Symptom:** An unchanged stream wrote its input again from a new checkpoint, after an input had gained a column, or a pattern another match. A session variable had the same effect.
- **Cause:** The fingerprint hashed projections that list all columns, column ordinals, expanded patterns, and operands in the order of unstable hash codes.
- **Fix:** It hashes only the columns that an operator computes or examines, by name, and patterns as given. The second release's form is still looked up. Queries that differ only in the columns that they pass on count as one. An operator on all columns, such as `dropDuplicates()` or a typed `map`, still changes with them, and Spark does not keep the patterns of a read of several paths.
- **Test:** `StreamWriterIdTest.refusesNewCheckpointAfterItsInputsHaveGrown`.
