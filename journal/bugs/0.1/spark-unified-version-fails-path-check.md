# A query of one table through two catalogs failed its path check

**Found by** a model tester.

**Symptom.** With `format("tablelog")`, the query was refused if the catalogs had loaded different versions.

**Cause.** The fix that moves all names of a table to one version also copied the newer relation's table name, which the `path` option did not match.

**Fix.** The relation takes the version and keeps its name.

**Test.** `FormatTest.readsOneVersionThroughTwoCatalogs`.
