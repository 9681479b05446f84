# A row change ignored `PM` or an unsigned offset

- **Found by:** A model tester's lead, reproduced by a model developer.
- **Symptom:** `seen = '2020-01-01 10:00:00 0200'` and `seen = TIMESTAMP '2020-01-01 10:00:00 PM'` changed the row of 10:00. Assigning such a string to a `timestamp_ntz` stored 10:00.
- **Cause:** DuckDB's casts to `TIMESTAMP` and `TIME` ignore a word after the time. [The earlier check](rows-spaced-offset-deletes-other-row.md) covered only implicit casts in comparisons, and only words with a letter or a sign.
- **Fix:** `TimeSuffixes` has one condition for comparisons, typed literals and assignments. An explicit cast of a column, and a query, still follow DuckDB's rules, as the manual says.
- **Cost:** One regular expression for each string that is assigned to a `timestamp_ntz`.
- **Test:** `ImplicitCastTest.refusesTimeLiteralWhoseSuffixWouldBeDropped`, `refusesAssignedTextWhoseSuffixWouldBeDropped` and `refusesComparisonWhoseCastChangesAnOperand`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
