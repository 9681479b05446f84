# Reads threw the internal `StorageException`

**Found by** model-made tests of 0b923a3e.

**Symptom.** During an outage, `runQuery` and `lookUpRows` threw no `TablelogException`.

**Cause.** They lacked the translation that jobs have.

**Fix.** Both call `StorageFailures.callTranslated`. A query has read all its files when it returns.

**Cost.** None.

**Test.** `StorageOutageTest`.
