# A cast of literals to a nested type dropped a time's suffix

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** `list_contains(['2020-01-01 10:00:00 PM']::timestamp[], seen)` deleted the row of 10:00.
- **Cause:** The check of an explicit cast handled only scalar types.
- **Fix:** It follows list and struct constructors, and the text of a list. Other explicit casts follow DuckDB's rules, as the manual says.
- **Cost:** One more statement for each string that is cast to a list.
- **Test:** `ImplicitCastTest.checksTimeSuffixInCastToNestedType`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
