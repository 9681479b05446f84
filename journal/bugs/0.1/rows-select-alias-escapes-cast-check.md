# A select-list alias escaped the cast check

- **Found by:** A model tester.
- **Symptom:** A delete by `SELECT id, trim(account) AS number FROM 'accounts.csv' WHERE number = 1234` also matched `01234`.
- **Cause:** Only the FROM clause was in scope, and an operand that did not bind was accepted.
- **Fix:** That of [the join after a lateral table](rows-join-after-unnest-deletes-other-rows.md). Input columns shadow aliases, except that HAVING prefers an alias to a column that is not grouped.
- **Cost:** See there.
- **Test:** `ImplicitCastTest.checksOperandsOfEveryScope`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
