# A symbolic link let `importFiles` add another table's file

A model tester found it.

**Symptom.** With the warehouse opened through a link, `Table.importFiles` accepted the real path of another table's file, which that table's cleanup then deleted. `/x/./in` could also be imported after `/x/in`.

**Cause.** Both checks compared paths as text.

**Fix.** `AsyncCatalog.checkOutsideTables` resolves the warehouse and each local file first, and refuses a location that is not its own real path. The import jobs already pass real paths. A Java caller of `Table.importFiles` must do so too.

**Test.** `CatalogTest.resolvesSymbolicLinksOfImport`.
