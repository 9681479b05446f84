# `purge` was complete although an expired table of its name was unreadable

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** It only logged a warning if that table had got the name by a rename.
- **Cause.** A directory without an entry counted as never renamed.
- **Fix.** If the catalog records an earlier table of the name, the damage of any such directory fails the purge. `--only-directory` avoids that cost.
- **Test.** `ErasureCoverageTest.purgeReadsAnErasedTableOfItsName`
