# A replay was refused for a lazily collected union

**Found by** a model-made test of 27df758d.

**Symptom.** A `foreachBatch` function collected a union of constant rows at its first call, and reused the result through `createDataFrame`. A new driver's replay of a later micro-batch was refused. This regression of 2e22e890 is in no release.

**Cause.** Only the replay ran the query. Its inputs have the column names of its result, so they were compared with the original attempt's hash of that result.

**Fix.** An input that only a query has refuses a replay only if an original input of its name no longer occurs.

**Cost.** Such an input's change is [undetected](../open/fix10-replay-misses-copied-driver-rows.md) if another input has the same columns and its original rows.

**Test.** `FunctionReplayTest.refusesOnlyOtherRowsOfAUnionThatOnlyTheReplayCollects`. `refusesOtherRowsFromTheDriverInACheckpointedUnionOfEqualInputs` shows the cost, as an expected failure.
