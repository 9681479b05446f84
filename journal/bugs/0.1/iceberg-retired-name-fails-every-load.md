# A former name made every load fail

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After `address.zip` was dropped and a column `"address.zip"` was added, loads got 400. So did those of a table with imports, while two live fields had or had had one dotted path.
- **Cause.** Iceberg indexes a name mapping by dotted path, and the mapping has former names too.
- **Fix.** A dropped name yields to a live one. If the names of two live fields collide, a table without imports maps only its current names. One with imports omits the later name, and the export reads the footer of each imported file without field ids.
  A file that stores the omitted name is a misread file, so Java clients are refused until `compact --all`. No mapping could serve files with both paths.
- **Cost.** Those reads and one full export, only for a table with such a collision.
- **Test.** `IcebergForeignFileTest.loadsImportsWithAFormerPathOfTwoLiveFields`, and `IcebergLayoutTest.mapsAPathOfBothADroppedAndALiveFieldToTheLiveOne` and `omitsTheNameOfAnAddedColumnWhosePathAnImportMayHave`.
