# Some assignments still dropped `PM`

- **Found by:** A model tester.
- **Symptom:** `coalesce(seen, '2020-01-01 10:00:00 PM')`, a `CASE`, a JSON or VARIANT value, and a string for a struct or list stored 10:00.
- **Cause:** Only a VARCHAR that was assigned to a scalar was checked. DuckDB casts a literal inside its expression.
- **Fix:** `ConstantCasts` checks the literals of `CASE`, `if`, `coalesce`, `greatest`, `least` and date differences. `AssignedTexts` checks a string at any depth of the column's type. Arguments of other functions, and explicit casts of anything but a literal, follow DuckDB's rules.
- **Cost:** A string that is assigned to a type with dates or times is also matched with regular expressions.
- **Test:** `ImplicitCastTest.refusesMisreadTimeTextInEveryCast`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
