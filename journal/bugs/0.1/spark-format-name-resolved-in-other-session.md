# An unqualified name was resolved in another session

**Found by** a model tester.

**Symptom.** After `USE`, `cache()` and streams with `format("tablelog")` failed. `save` in a second session created its table in the first session's catalog.

**Cause.** The name was resolved in the thread's active session. That is a clone without the current catalog in the first two cases, and unrelated to the
DataFrame in the third.

**Fix.** A scan accepts its table's own catalog. A write checks the name in the session of its DataFrame, and is refused if it means another table there.

**Cost.** That write needs a qualified name, because Spark passes no session when it asks for the catalog.

**Test.** `FormatTest.cachesAndStreamsUnqualifiedNamesAfterUse` and `neverWritesToTheCurrentCatalogOfAnotherSession`.
