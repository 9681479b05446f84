# `id = 1 OR 2` deleted every row

- **Found by:** A model tester.
- **Symptom:** That condition was accepted, although `2` alone is refused.
- **Cause:** DuckDB casts the operands of `AND` and `OR` to booleans, and only the type of the whole condition was checked.
- **Fix:** A row change refuses a number or string literal after `AND` or `OR`. A numeric column is still accepted there, because `id > 5 AND is_active` is right for a flag of 0 or 1. So are `0` and `AND 1`, which generated SQL has. A first fix refused them, and with them the flattened `x AND (1 AND y)`.
- **Cost:** `x OR 1` must be written as `x OR true`.
- **Test:** `ImplicitCastTest.refusesConstantOperandThatIsNotBoolean`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
