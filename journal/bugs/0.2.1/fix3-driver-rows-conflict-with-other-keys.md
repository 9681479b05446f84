# Local rows conflicted with commits of other keys

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** After a collection, an `UPDATE` with a correlated subquery, and an upsert that deduplicates by `monotonically_increasing_id`, conflicted with a commit of another key.
- **Cause:** The first is precomputed and joins by row address, which the change feed lacks. The second has a nondeterministic plan. Neither could be compared with the feed.
- **Fix:** The comparison falls back to the statement's own condition, with its subqueries. It replaces an operand that the feed lacks, such as a hidden column or the table's own `_commit_version`, with true. It takes the keys of a nondeterministic source from before its final filters.
- **Later:** An upsert now [compares the keys that its tasks wrote](spark-upsert-of-random-keys-refused.md). A `MERGE` with nondeterministic keys is [still refused](../open/spark-merge-of-random-keys-refused.md).
- **Test:** `EarlierReadTest.comparesTheKeysOfAStatementWithASubqueryOrADeduplication` and `comparesTheKeysOfATableWithAColumnOfTheChangeFeed`.
