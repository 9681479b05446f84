# A former name made every load fail

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After `address.zip` was dropped and a column `"address.zip"` was added, loads got 400.
- **Cause.** Iceberg indexes a name mapping by dotted path, and the mapping has former names too.
- **Fix.** A dropped name yields to a live one. If the names of two live fields collide, a table without imports maps only its current names. One with imports is refused with the path, because omitting either name would read that column as null.
- **Why the rest stays.** Iceberg's Java reader looks a file's column up by its dotted path, so one mapping cannot serve both a column `"a.b"` and a member `b` of `a`, and imported files may have both. Omitting a name is right only if no imported file has it. Neither the log nor the definition records that, so the export would have to read every imported footer. That was not built.
- **Test.** The expected failure `mapsImportsWithAFormerPathOfTwoLiveFields`, and `IcebergLayoutTest.mapsAPathOfBothADroppedAndALiveFieldToTheLiveOne` and `refusesAFormerPathOfTwoLiveFieldsOnlyWithImports`
