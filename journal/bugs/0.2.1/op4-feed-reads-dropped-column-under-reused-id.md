# The feed showed a dropped column's values in a later column with its id

- **Found by** model-made tests of cb78466b.
- **Symptom.** A Delta source lost a column, enabled column mapping and added another. The feed of the earlier versions had the first column's values in the second, as garbage if the types differed.
- **Cause.** The mapping gave the new column an id that Tablelog had assigned to the dropped one. [Each step is read with its own name mapping](core3-feed-reads-dropped-source-column.md), which took equal ids for one column.
- **Fix.** A Delta column never changes its stored name, so a step's name applies only if the reader's column has it too. Iceberg moves names and never reuses an id, so it keeps the former rule.
  Refusing the catch-up was rejected, because it is valid, and 0.2.0 has committed such steps.
- **Cost.** None. Files that are read by field id are not covered.
- **Test.** `CatchUpFeedTest.readsNullForALaterDeltaColumnWithTheFieldIdOfADroppedOne`.
