# A method call in `HAVING` escaped the cast check

- **Found by:** A model tester.
- **Symptom:** `HAVING g.nullif('x') = 7` also selected `'007'`, if the string alias `g` shadowed a numeric column.
- **Cause:** The receiver of a method is part of the function's name, so it was not recognized as the alias.
- **Fix:** The check converts the method calls of a `HAVING` clause to function calls first.
- **Cost:** None.
- **Test:** `ImplicitCastTest.checksOperandsOfEveryScope`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
