# A reduction with an initial value was refused

- **Found by:** A model tester, as a regression of [the check of implicit casts](rows-implicit-cast-of-expression-changes-other-rows.md).
- **Symptom:** `list_reduce(tags, lambda best, tag: if(best > len(tag), ...), 0)` was refused as comparing a string with a number.
- **Cause:** The accumulator got the type of the list's elements.
- **Fix:** It gets the type of the initial value, if there is one.
- **Cost:** None.
- **Test:** `ImplicitCastTest.acceptsComparisonWhoseCastsChangeNothing`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
