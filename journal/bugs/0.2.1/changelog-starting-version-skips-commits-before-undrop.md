# changelog-starting-version-skips-commits-before-undrop

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A `starting-version` before an undrop omitted all commits up to the undrop.
- **Cause:** The version was raised to the current incarnation.
- **Fix:** The source reads the earlier incarnations, as a resumed job does. It refuses a version of a replaced table, and those of the undrop itself, which may mean all rows or none. The enumerator refuses, because only it knows whether state overrides the version.
- **Cost:** None.
- **Test:** `SourceTest.readsTheCommitsBeforeAnUndropAndRefusesThoseOfAnotherTable`.
