# A replayed `foreachBatch` function divided its rows differently

- **Found by:** A model tester.
- **Symptom:** A function divided its rows between two writes by `rand`, by Parquet files or by a table that it read itself. After a crash between the writes, rows were in both tables or in neither.
- **Cause:** A replay restored only the Tablelog tables in the stream's plan.
- **Fix:** `PinFunctionReads` sees every query of the function. Before each write with a batch id, `FunctionInputs` stores the table versions, a hash of each file listing, and the nondeterministic functions so far. A replay reads those versions, and refuses a remaining write if any other input may differ. The versions are keyed by the number of earlier writes to their table, so a query that followed a commit sees it again.
- **Options not built:** Inspecting only the plan of a write misses checkpoints and collected rows. Refusing every changed table would stop a stream after any crash beside a busy dimension. Refusing when a query is planned would also stop a function whose writes have all committed.
- **Cost:** One checkpoint file for each write that follows such an input. Two writes that each call `uuid` look like two that share its values, and need `acceptInexactReplay` after a crash between them.
- **Limit:** A function that skips its remaining write has [its own fix](../0.2.1/spark-replay-skips-remaining-write.md).
- **Test:** `FunctionReplayTest`.
