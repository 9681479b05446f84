# Implicit casts of struct members made a delete remove other rows

A model tester found it while testing the fix of `rows-implicit-cast-deletes-other-rows`.

**Symptom.** `item.sku = 7` deleted the row with `007`, and `item.quantity = '1.5'` the row with 2. `score <> (SELECT score FROM 'keys.csv')` deleted the listed float 0.1.

**Cause.** `ComparisonRules` resolved only top-level columns, and ignored scalar subqueries.

**Fix.** It resolves struct members, list elements and map values at any depth, and checks scalar subqueries. Such conditions need an explicit cast. Comparisons of computed expressions keep DuckDB's rules.

**Test.** `NumberConversionTest.refusesRoundingComparisonOfNestedFieldOrScalarSubquery`.

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
