# A delete failed on a nested `IS NULL` or a large constant

Model-made directed tests of 9b1592aa found it.

**Symptom.** The delete threw `ClassCastException` or "BigInteger out of long range".

**Cause.** `PredicateFilter` assumed scalar columns, and constants of 64 bits.

**Fix.** It tests any vector for null, and decides a comparison with a larger constant by its sign.

**Test.** `RowChangeTest.deletesByNestedNullOrConstantOutOfRange`.
