# flink-join-with-loaded-source-refused

- **Found by:** A model tester.
- **Symptom:** With checkpoints, `SELECT ... FROM g WHERE id < 3` was followed by `SELECT ... FROM g JOIN (VALUES ...) WHERE id >= 3`. Before 1e0ee10c both were accepted. Now the second is refused, and writes nothing.
- **Cause:** A job with several sources counts as one with a job that read one of them alone, because that may be the same statement with a pruned branch.
- **Fix:** None. The refusal is a cost of `flink-filtered-first-partition-doubles-rows`. An exemption for all joins is unsafe, because pruning one side of an outer join can leave the other side alone.
  One for inner joins would depend on the fields of Flink's internal join operators. Give the second statement a `writer-id`.
- **Test:** `SqlTest.refusesARerunThatGainsASecondSource` shows the rule.
