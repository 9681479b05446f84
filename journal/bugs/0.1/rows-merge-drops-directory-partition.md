# A merge ignored the partition value in a path

- **Found by:** A model tester.
- **Symptom:** A merge of `tag=sale/0.csv` inserted rows whose `tag` was null.
- **Cause:** The check of appends exempted merges, whose source may omit the columns that matched rows keep.
- **Fix:** Such a merge is refused at its first inserted row.
- **Cost:** The refusal comes after the matching.
- **Test:** `AppendTest.mergesFileWhosePartitionValueIsOnlyInItsPathUnlessItInserts`
