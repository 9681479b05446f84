# `CALL merge` did not find the micro-batch of its source

- **Found by:** A model tester.
- **Symptom:** In `foreachBatch`, on a pool thread in the outer session or with Spark Connect, the procedure overwrote a concurrent update, dropped an undone replay, and failed a stateful replay.
- **Cause:** Such a write finds its query by the input of its SQL execution, and a procedure has no execution.
- **Fix:** `StreamingQueries.callWithInput` supplies the procedure's source. While a `foreachBatch` function runs, a temporary view is analyzed once more.
- **Test:** `ForeachBatchTest.validatesTheReadsOfAMicroBatchInTheMergeProcedure` and `tiesTheMergeProcedureToTheMicroBatchOfItsSource`.
