# `persist` blocked the replay of a complete micro-batch

- **Found by:** Model-made tests of b255c974.
- **Symptom:** After a crash, a `foreachBatch` function with a `uuid` column and only unconditional writes needed `acceptInexactReplay` if it called `persist`, `count` or any other query.
- **Cause:** Every normalized plan without a command counted as a query whose result the function gets, and every changed input of the micro-batch counted for it.
- **Fix:** A plan that Spark normalizes for its cache counts only when an action plans it. `ResultInputs` follows a query's columns into the stream's plan, and the check at the function's return considers only the inputs that it reaches.
- **Still refused:** A query whose result does depend on a changed input, such as `isEmpty` of a join with a Parquet directory that got a file. The function may have a second, conditional write.
- **Test:** `FunctionReplayTest.resumesAFunctionThatPersistsRandomValues` and the two tests after it.
