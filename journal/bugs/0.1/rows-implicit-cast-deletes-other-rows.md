# Implicit casts made a delete remove other rows

A model tester reported the lead, and the test below showed it.

**Symptom.** `f NOT IN (SELECT f FROM 'keep.csv')` deleted the listed float 0.1. `code = 7` matched the string `7.4`, and `id = '1.4'` matched 1.

**Cause.** A CSV fraction is a double, which differs from the float with the same text. DuckDB rounds a string that it casts to a number.

**Fix.** `ComparisonRules` refuses these comparisons of a top-level column in a job's condition, and names the remedy. Queries, and comparisons of other expressions, keep DuckDB's rules.

**Test.** `NumberConversionTest.refusesComparisonThatWouldRoundItsOperand`.

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
