# A stream did not refresh a cached sink whose name needs quotes

**Found by** a model tester.

**Symptom.** After a micro-batch into the cached table `user-tags`, queries returned the earlier version.

**Cause.** The refresh took the name from the sink's qualified name, with its backticks.

**Fix.** It uses the table's own name.

**Test.** `FormatTest.refreshesCachedSinkWithQuotedName`.
