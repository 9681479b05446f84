# An append ignored the partition value in a path

- **Found by:** A model tester.
- **Symptom:** Import refused `lake/tag=sale/0.parquet` and recommended `append`, which stored null in `tag`.
- **Cause:** Only import reads directory names, and a missing nullable column is null.
- **Fix:** An append or overwrite refuses a file that lacks a partition column with a value in its path. So does [a merge that inserts](rows-merge-drops-directory-partition.md). A first fix also refused a path with an unrelated directory such as `%FF=x`.
- **Cost:** Such files need Spark if import refuses them.
- **Test:** `AppendTest.refusesFileWhosePartitionValueIsOnlyInItsPath`
