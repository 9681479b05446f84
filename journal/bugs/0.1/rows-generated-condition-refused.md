# A generated condition was refused

- **Found by:** A model tester.
- **Symptom:** `id = 1 AND (1 AND id < 3)` was refused.
- **Cause:** The first fix of [rows-numeric-or-operand-deletes-all](rows-numeric-or-operand-deletes-all.md) exempted only the first operand, and the parser flattens conjunctions.
- **Fix:** `0`, and `1` under `AND`, are accepted at any position.
- **Cost:** None.
- **Test:** `ImplicitCastTest.acceptsComparisonWhoseCastsChangeNothing`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
