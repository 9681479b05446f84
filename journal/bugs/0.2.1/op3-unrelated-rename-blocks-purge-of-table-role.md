# The rename of an unrelated table kept the purge of a role for one table incomplete

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** Once another table had been dropped, created again and renamed, `purge users` reported a denial, although `users/` had never been renamed.
- **Cause.** `FormerDrops` read the other directories even if none could have had the name.
- **Fix.** It reads none for a table in `NAME/` without a rename.
- **Cost.** One read of the table's head.
- **Test.** `ErasureCoverageTest.purgeNeedsAccessToAnotherDirectoryOnlyIfThatHadTheName`
