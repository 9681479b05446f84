# A date with a short year deleted every row

- **Found by:** A model tester.
- **Symptom:** `day >= '15/01/25'` matched all rows, and an update stored a date of the year 1.
- **Cause:** DuckDB reads the first number as the year, whatever its length.
- **Fix:** A row change refuses a year of one or two digits, because neither the century nor the order of the fields is known.
- **Cost:** The year 15 must be written as `0015`.
- **Test:** `ImplicitCastTest.refusesMisreadTimeTextInEveryCast`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
