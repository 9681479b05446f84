# Implicit casts of expressions and constants changed other rows

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** `id IN (9007199254740992, 1e3)` also matched 9007199254740993, `trim(zip) = 1234` matched `01234`, and `ts = '2024-01-01 00:00:00.0000005'` matched midnight.
- **Cause:** DuckDB casts all operands of a comparison to one type. Four earlier fixes each refused one shape of syntax, with a plain column on one side.
- **Fix:** The rule depends on types and values, and not on syntax. `ComparisonRules` has DuckDB type the operands of every comparison in its scope, in assignments too. `OperandCasts` computes their common type, and checks the values of all operands that do not depend on the row. DuckDB's bound plan shows every cast, but was not used, because its expressions cannot be evaluated.
- **Cost:** A few more statements for each comparison. A computed string beside a number, and a string beside a date, need a cast. An integer column beside a floating-point column is still compared as a floating-point number. An inclusive upper bound with a finer time, which was refused for dates, is now accepted.
- **Test:** `ImplicitCastTest`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
