# A string in a list literal escaped the cast check

- **Found by:** A model tester.
- **Symptom:** `id IN [9, '1.6']` deleted id 2, although the same list in parentheses is refused.
- **Cause:** DuckDB casts the string inside the list, so both operands of the comparison had one type.
- **Fix:** `ConstantCasts` applies the rules of a comparison to the strings of a list literal, and of each column of `VALUES`.
- **Cost:** Such a list is refused outside of comparisons too.
- **Test:** `ImplicitCastTest.refusesComparisonWhoseCastChangesAnOperand`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
