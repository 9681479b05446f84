# The `Observation` of a cached DataFrame had no metrics after a rerun

- **Found by:** A model tester.
- **Symptom:** After the rerun of `createOrReplace` or an overwriting `saveAsTable` on `df.observe(...).cache()`, PySpark's `Observation.get` raised an error.
- **Cause:** These reruns are recognized in the optimized plan, where the cached rows have replaced the observation.
- **Fix:** `SkippedObservations` reads the write's plan from before the optimization. It costs nothing.
- **Test:** `RerunTest.completesTheObservationOfACachedRerun`.
