# log-advance-changes-decimal-scale

- **Found by:** A model tester of the fix of `log-advance-reassigns-added-field-id`.
- **Symptom:** A transaction's files committed under another process's decimal column of the same name and another scale. A withdrawn `makeNullable` committed nulls into a required column.
- **Cause:** The check took all decimals for one type, and ignored nullability.
- **Fix:** It compares every leaf type, and refuses a field that is required again.
- **Cost:** None.
- **Test:** `DefinitionCheckTest.refusesFilesWhoseSchemaChangeWasWithdrawn`.
