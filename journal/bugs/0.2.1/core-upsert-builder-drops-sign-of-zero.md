# An upsert from Java dropped the sign of a zero

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** `ChangeBatchBuilder` stored 0.0 for a `Double` -0.0 in a `float` column, and for a `Float` -0.0 in a `double` column.

**Cause.** Such a value passed through `Value.of`, which normalizes zeros for comparisons.

**Fix.** `JavaValues` keeps the sign for both classes.

**Cost.** None.

**Test.** `ChangeBatchTest.keepsTheSignOfAZeroOfTheOtherFloatingPointClass`.
