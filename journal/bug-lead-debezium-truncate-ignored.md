# Debezium's default hides a truncation

Found by model-made tests of 0b923a3e.

- **Symptom.** The table kept all rows after `TRUNCATE`.
- **Cause.** With the default `skipped.operations=t`, Debezium produces no record.
- **Fix.** Open. The topic has the same records, at the same offsets, with and without the truncation, and LSNs have gaps in both cases, so the sink cannot see it. The guide now requires `skipped.operations=none`, with which the task fails.
- **Cost.** None.
- **Test.** `IncompleteEventTest.removesTheRowsOfATruncationThatDebeziumSkips`, which is expected to fail.
