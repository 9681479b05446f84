# iceberg-min-returns-negative-zero

- **Found by:** A model tester.
- **Symptom:** Iceberg's Spark reader returned `-0.0` as the minimum of a column whose lowest value was `0.0`.
- **Cause:** Statistics do not keep the sign of zero. The export widened such a bound, and Spark answers `min` and `max` from bounds.
- **Fix:** A floating-point bound of zero is not exported.
- **Cost:** Iceberg's readers do not prune by that bound.
- **Test:** `IcebergLayoutTest.exportsNoBoundOfZeroBecauseSparkReturnsItAsTheMinimum`.
