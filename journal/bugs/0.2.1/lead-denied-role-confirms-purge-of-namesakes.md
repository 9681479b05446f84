# A role without the catalog confirmed the purge of tables that it could not find

- **Found by** a model-made review of the fix of `fix4-printed-purge-rerun-skips-dropped-table`.
- **Symptom.** With such a role, `purge DIRECTORY/ --version N` was complete while a table that was dropped with that name stored the values.
- **Cause.** One command confirmed both a purge by name and a purge of one directory, and a denial selected the second meaning.
- **Fix.** After a denial it is incomplete. `--only-directory` declares the second meaning, and `purge DIRECTORY/` prints its rerun with that option.
- **Cost.** Such a role needs the option, unless its table is in `NAME/` and was never renamed.
- **Tests.** `ErasureCoverageTest.purgeWithoutAccessToTheCatalogIsCompleteOnlyIfNoOtherDirectoryHadTheName`, `PurgeCommandTest.confirmsThePurgeOfADirectoryWithoutTheDroppedTablesOfItsName`
