# Three Java commits skipped the check for replaced columns

- **Found by** a model-made review of 6a28fa52.
- **Symptom.** After a column was dropped and added again, `commitFiles` and `importFiles` committed files whose values then read as null, and a replacement revived the dropped values.
- **Fix.** A replacement checks the schema of each recorded read. The other two cannot know their files' schema, so they are refused on a table that has reused a name, until the caller declares it.
- **Rejected.** The handle's own schema proves nothing: another process may have written the files before the handle was loaded.
- **Test.** `DefinitionCheckTest.refusesFilesOfAnUndeclaredSchemaOnceANameIsReused` and `refusesAReplacementThatReadAReplacedColumn`.
