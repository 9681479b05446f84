# A path with a backslash and a wildcard read another file

A model tester found it.

**Symptom.** A query of the imported file `a\b[1].parquet` returned the rows of `a/b[1].parquet`.

**Cause.** DuckDB takes a path with an escaped wildcard for a pattern, and splits a pattern at backslashes. No escape of the backslash worked.

**Fix.** Such a data file is copied to the temporary directory, like a remote one. Such an input file is refused.

**Test.** `ImportTest.readsFileWithBackslashAndWildcardInName`.
