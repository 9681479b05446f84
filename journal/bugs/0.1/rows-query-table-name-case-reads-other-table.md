# A query on `tags` and `Tags` read one of them twice

Found by a model tester. No release has the bug.

- **Symptom.** A union of the two tables returned the rows of one twice.
- **Cause.** DuckDB ignores letter case in names, and the fix of `rows-deleted-row-evaluated` let the second view replace the first.
- **Fix.** The query is refused with both names.
- **Test.** `QueryTest.refusesTwoTablesWhoseNamesDifferOnlyInLetterCase`
