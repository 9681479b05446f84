# conn4-kafka-deferrable-key-zero-value-loses-row

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** Two rows of a deferrable key count as equal if they differ only in a null, a zero or a default, so a delete removes the wrong one.
- **Cause:** The old image omits the values that Debezium can substitute, even under a full identity, and the comparison skips stored nulls.
- **Failed attempt:** Comparing all scalar values [dropped an update of an ordinary key](fix12-kafka-repeated-migration-loses-update.md), and was undone.
- **Open:** As a case of [kafka-deferrable-key-loses-row](../0.3.0/kafka-deferrable-key-loses-row.md).
- **Test:** `KeyUpdateTest.distinguishesRowsByAValueThatCouldBeAFallback` and `distinguishesRowsByANull`, both expected failures.
