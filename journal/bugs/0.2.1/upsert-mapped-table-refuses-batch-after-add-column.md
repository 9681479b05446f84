# A table with column mapping refused every batch from before an alteration

**Found by** model-made tests of 0b923a3e.

**Symptom.** After `alter --add-column` on an adopted Delta table, an earlier batch failed with "Field 'id' was dropped or replaced".

**Cause.** `ChangeBatch.hasEvolvedFrom` looked up a logical name among the physical names.

**Fix.** It uses `findFirstFieldId`, which knows the table's own names. No cost.

**Test.** `FieldMatchingTest.commitsAnEarlierBatchToATableWithPhysicalNames`.
