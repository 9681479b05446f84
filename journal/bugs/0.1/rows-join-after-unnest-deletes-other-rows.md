# A join after a lateral table escaped the cast check

- **Found by:** A model tester, as a regression of [the check of joins](rows-subquery-join-using-deletes-other-rows.md).
- **Symptom:** A delete by `FROM 'owners.csv' o, unnest(string_split(o.accounts, ';')) u(account) JOIN 'closed.csv' c ON u.account = c.account` also matched `01234` with `1234`.
- **Cause:** The operands were typed with the join's two sides alone, which do not bind without `o`. An operand that did not bind was accepted.
- **Fix:** `NameScope` nests all enclosing scopes as lateral joins: earlier tables, outer queries, select-list aliases and lambda parameters. An operand that still does not bind refuses the statement, so a missing scope no longer lets a comparison pass. The tester also saw `JOIN LATERAL ... USING` escape, and `list_reduce` with an initial `NULL`, whose accumulator now has the type of the result.
- **Cost:** Correlated comparisons are now subject to the rule, and take a few more statements. A valid comparison whose operands bind in none of these scopes is refused.
- **Test:** `ImplicitCastTest.checksOperandsOfEveryScope` and `acceptsComparisonWhoseCastsChangeNothing`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
