# A `HAVING` clause was refused if a table and a selected column had one alias

- **Found by:** A model tester's lead, reproduced on the command line. No release had it.
- **Symptom:** A condition with `SELECT k AS q FROM 'keys.csv' q GROUP BY ALL HAVING q.k = '7'` failed with "Cannot determine the types".
- **Cause:** The cast check took `q.k` for a member of the selected column. DuckDB prefers the table.
- **Fix:** The check leaves a qualified name alone if the `FROM` clause has that table.
- **Cost:** None.
- **Test:** `ImplicitCastTest.checksOperandsOfEveryScope`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
