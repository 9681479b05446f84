# Debezium's null erased a large numeric

Found by model-made tests of 7792c694.

- **Symptom.** Under the default replica identity, an update of another column set a `numeric` of 30,000 digits to null in a `string` column.
- **Cause.** Debezium has no placeholder for `VariableScaleDecimal`, and the sink doubted the null of a struct only for a struct column.
- **Fix.** That null is checked against the stored row too. It applies if the stored number is too short for PostgreSQL to keep it out of line. With `decimal.handling.mode=string`, the same script kept the value before this change.
- **Cost.** One lookup for a commit with such a null, and the update is invalid if the table lacks its row.
- **Test.** `IncompleteEventTest.refusesANullOnlyForANumericThatMayBeStoredOutOfLine`.
