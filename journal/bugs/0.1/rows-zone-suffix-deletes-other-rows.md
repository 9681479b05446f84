# A delete misread a time zone

- **Found by:** A model tester.
- **Symptom:** `seen < '2025-07-01 12:00:00 UTC+05:30'` lost the 30 minutes, `BST` meant Bangladesh, and `CET` in July got daylight time. Other rows were deleted, and updates stored other instants.
- **Cause:** DuckDB takes an abbreviation for a region. Only casts to types without a zone were checked.
- **Fix:** `TimeTextRule` refuses a zone unless DuckDB gives it the offset that it denotes. Comparisons, literals and assignments share those rules.
- **Cost:** Ambiguous abbreviations such as `CST` and `IST` are refused even where DuckDB chose the intended region.
- **Test:** `ImplicitCastTest.refusesMisreadTimeTextInEveryCast`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
