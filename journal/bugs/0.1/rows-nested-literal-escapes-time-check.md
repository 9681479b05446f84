# A string for a list escaped the time check

- **Found by:** A model tester.
- **Symptom:** `coalesce(times, '[2025-01-15 10:00:00 PM]')` dropped `PM`.
- **Cause:** Such a literal was checked only if the result was a scalar.
- **Fix:** A string that becomes a list, struct or map follows the rules of a comparison with that type.
- **Cost:** None.
- **Test:** `ImplicitCastTest.refusesComparisonWhoseCastChangesAnOperand`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
