# A repeated Parquet name filled an unrelated column

Model-made directed tests of 9b1592aa found it.

**Symptom.** The columns `phone` and `PHONE` of a source were stored in `phone` and `phone_1`.

**Cause.** DuckDB gives the second name a suffix, and columns were matched by its names.

**Fix.** `FileRules.checkInputFile` refuses sibling names in the footer that are equal apart from letter case, at any depth.

**Test.** `ForeignFileTest.refusesNameThatRepeatsInAnotherLetterCase`.
