# A comparison of intervals took a year for 360 days

**Found by** model-made tests of 0b923a3e.

**Symptom.** `now() - placed > INTERVAL 7 YEAR` deleted rows that were up to 36 days too young.

**Cause.** DuckDB compares intervals with months of 30 days.

**Fix.** `TypedSql` carries the units that its intervals may have, through choices, lists and subqueries. A comparison or ordering function of both units is refused, and so is a month times a fraction. Refusing all comparisons, or all mixed choices, was rejected, because those of one unit and mixed sums are exact. `trim` now removes only spaces, as in standard SQL.

**Cost.** None.

**Test.** `StandardFunctionTest`.
