# A join in a subquery escaped the check of implicit casts

- **Found by:** A model tester, while testing [the general rule](rows-implicit-cast-of-expression-changes-other-rows.md).
- **Symptom:** `JOIN 'closed.csv' USING (account)` matched the account `01234` with 1234, and a delete removed its user.
- **Cause:** `USING` and `NATURAL` have no comparison in the syntax tree. The condition of a semi or anti join was typed in a scope without its right side.
- **Fix:** The merged columns are checked against each other, and a join's condition is typed with both sides.
- **Cost:** Each side is read once more if the types differ.
- **Test:** `ImplicitCastTest`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
