# A rerun never completed its `Observation`

- **Found by:** A model tester.
- **Symptom:** After the rerun of a committed write, `Observation.get` blocked forever. After `createOrReplace` it had no metrics, on which PySpark fails.
- **Cause:** Spark completes the observations of executed plans, and the plan of a rerun lacks the query.
- **Fix:** `SkippedObservations` evaluates each observation of the skipped input over zero rows. Keeping the nodes as children of the replaced statement would not cover `CREATE TABLE AS SELECT`. A rerun now resolves its input to find the observations of views, ignores errors in that step, and runs one empty query for each observation.
- **Test:** `RerunTest.completesTheObservationOfARerun` and `recognizesRerunWhoseInputCannotBeResolved`.
