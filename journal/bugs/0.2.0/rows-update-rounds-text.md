# An update rounded text into a decimal

- **Found by:** A model-made review.
- **Symptom:** `update --set "amount = '1.005'"` stored 1.01 in a `decimal(10, 2)`, although an append refuses that text.
- **Cause:** An assignment used DuckDB's cast.
- **Fix:** An assigned value passes through the converter for input. See the [standard dialect](../../decisions/standard-dialect.md).
- **Test:** `ImplicitCastTest.refusesAssignmentThatWouldChangeItsValue`
