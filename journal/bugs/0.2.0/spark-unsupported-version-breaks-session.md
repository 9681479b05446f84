# On an unsupported Spark version, the jar broke statements that did not use Tablelog

- **Found by:** Model-made tests with PySpark 3.5.5 and 4.0.1.
- **Symptom:** On 4.0, `SELECT 1` failed. On PySpark 3.5, every read or write of any format failed with `NoClassDefFoundError`.
- **Cause:** The extension threw from its parser's builder, on purpose. And Spark loads every `DataSourceRegister` service for any format, but ours implemented an interface that is new in 4.1.
- **Fix:** The only service is `UnsupportedVersionFormat`, which takes the name `tablelog` only on an unsupported version. Otherwise Spark falls back to the class `tablelog.DefaultSource`, so the name must now be in lower case. On an unsupported version, the extension replaces the catalog's class in the session's settings with one that throws.
- **Test:** `UnsupportedVersionTest`. Catalog, format and stream calls also ran on PySpark 3.5.5 and 4.0.1, and catalog and format calls in Java on 3.5.10 and 4.3.0.
- **Remaining:** PySpark 3.5 loads an extension only from `spark.sql.extensions`. Without that setting, the catalog fails with `NoClassDefFoundError` for `ProcedureCatalog`, before any of our code runs. The jar's classes require Java 17; Spark 3.5 on an older Java was not tried.

| Rejected option, not built | Reason |
|---|---|
| Drop `SupportsV1OverwriteWithSaveAsTable` | Under Spark Connect, nothing else tells `saveAsTable` from a replacement |
| Ship the missing interfaces | With `userClassPathFirst`, a supported Spark would not recognize them |
| Drop `ProcedureCatalog`, and resolve `CALL` in a hint rule | A name in a parameterized `IDENTIFIER` clause is known only after those rules |

## Spark 4.3

The classes that run on 4.1 and 4.2 do not link on 4.3.0. A check of every referenced member found five changes: the new abstract `ParserInterface.splitStatements`, the constructors of `CTERelationDef`, `ParquetFilters` and `InlineCTE`, and `CacheManager.lookupCachedTable`.
Support needs reflection or a second jar for these, and a third run of the connector's suite, because its rules depend on the analyzer's behaviour.
