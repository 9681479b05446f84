# A shadowed name got the wrong type in the cast check

- **Found by:** Two model testers.
- **Symptom:** A delete whose subquery compared a string with 7 also removed the row of `'007'`, if an alias in HAVING had the name of an input column, if a nested CTE reused a name, or in the values of a `PIVOT`. Some valid comparisons in HAVING were refused.
- **Cause:** In HAVING, the check bound all operands as input columns, or else all as aliases, but DuckDB decides for each name. A CTE's body was checked in a scope that had the CTE itself. Pivot values were not checked.
- **Fix:** Each reference in HAVING that binds neither to a group nor inside an aggregate is qualified as an alias before the check. A CTE's body sees the earlier CTEs, and itself only if it is recursive. Pivot values are checked as equalities.
- **Cost:** A few more statements for a HAVING that uses an alias, and for each CTE.
- **Test:** `ImplicitCastTest.checksOperandsOfEveryScope`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
