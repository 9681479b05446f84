# log-advance-misses-widened-float-match

- **Found by:** A model tester of the fix of `log-widened-float-predicate-misses-conflict`.
- **Symptom:** An advance past a float column's widening omitted a matching file, and lifted the refusal.
- **Cause:** It filtered the changes by the literal that was rounded to a float.
- **Fix:** Such an advance records a read of the whole table.
- **Cost:** That transaction then conflicts with every write.
- **Test:** `DefinitionCheckTest.reportsEveryFileWhenItAdvancesPastTheWideningOfAFilteredFloat`.
