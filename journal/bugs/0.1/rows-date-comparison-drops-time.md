# A delete ignored the time of day in a string

A model tester reported the lead, and the test below showed it.

**Symptom.** A delete with `day >= '2026-01-01 12:00'` removed the rows of January 1, which the same `TIMESTAMP` keeps.

**Cause.** DuckDB casts the string to the column's type, `date`, and drops the time.

**Fix.** `ComparisonRules` refuses such a string in a job's condition unless its time is midnight. Queries keep DuckDB's rule.

**Test.** `NumberConversionTest.refusesComparisonThatWouldDropTimeOfDay`.

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
