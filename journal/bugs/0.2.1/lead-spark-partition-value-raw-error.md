# A partition value out of range gave a raw error in Spark

- **Found by:** Model-made tests and reviews of 0b923a3e.
- **Symptom:** The lowest integer under `truncate`, or the year 260,000 under `hour`, failed with an `ArithmeticException`.
- **Cause:** The shuffle converted the value before the writer checked it.
- **Fix:** The shuffle groups such rows under null, and the writer refuses them with the column and the value.
- **Test:** `PartitioningTest.namesAPartitionValueThatIsOutOfRange`.
