# An import ignored `read-version`

**Found by** model-made tests of 0b923a3e.

**Symptom.** The procedure `import` committed although the declared version was outdated, and doubled rows.

**Cause.** An import has no transaction that could validate a read.

**Fix.** It is refused while the setting has a version.

**Cost.** Such a job must insert the rows with a statement.

**Test.** `ProcedureTest.refusesAnImportWithADeclaredRead`.
