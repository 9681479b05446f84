# A replacement missed a conflict on a widened float

- **Found by** a model tester.
- **Symptom.** A replacement had read `x = 0.1`. Another client widened `x` and appended a matching row, and the replacement committed.
- **Cause.** Only transactions had [the check](log-widened-float-predicate-misses-conflict.md).
- **Fix.** `TableCreation.recordRead` adds it too.
- **Cost.** Such a widening refuses the replacement even without a matching row.
- **Test.** `DefinitionCheckTest.refusesAReplacementThatReadAFloatColumnThatWasWidened`.
