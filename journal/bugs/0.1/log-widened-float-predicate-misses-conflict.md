# log-widened-float-predicate-misses-conflict

- **Found by:** A model tester.
- **Symptom:** A transaction that had scanned `x = 0.1` on a float column committed after a widening and the insertion of such a row.
- **Cause:** The recorded predicate had the literal rounded to a float.
- **Fix:** The widening of a float field conflicts with a transaction that filters on it.
- **Cost:** Such a transaction must advance, even if its literal was exact.
- **Test:** `DefinitionCheckTest.refusesAReadOfAFloatColumnThatWasWidenedUntilItAdvances`.
