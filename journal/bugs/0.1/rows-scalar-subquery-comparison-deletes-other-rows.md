# A delete by a key file's value removed other rows

Found by a model tester. 9b1592aa has the bug too.

- **Symptom.** `zip = (SELECT z FROM 'keys.csv')` with the key 1234 also deleted `01234`. A string key was rounded or lost its time, and the key 9007199254740992.0 matched two ids. So did `zip = 1_234`, literals inside a row, and a `timestamp_ntz` beside a string with an offset.
- **Cause.** DuckDB casts one side implicitly. `ComparisonRules` checked plain literals, and subqueries only for `float` columns.
- **Fix.** A string column is checked against the type of any operand. The values of a subquery get the checks of literals, and rows are compared element by element.
- **Cost.** A subquery whose type differs from its column's may run once more. Queries, and comparisons in which neither side is a column, keep DuckDB's rules.
- **Test.** `NumberConversionTest.refusesImplicitCastThatChangesKeyOrColumn`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
