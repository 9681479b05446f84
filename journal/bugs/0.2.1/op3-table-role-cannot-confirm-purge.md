# A purge failed without a result if storage denied a dropped table of its name

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** A role for one table, which could read the catalog, got HTTP 403 from `purge DIRECTORY/ --version N`.
- **Cause.** The purge of a dropped table caught only the denial of a token.
- **Fix.** A denial by storage is a `DROPPED_TABLE` delay too, which names `--only-directory`. The role cannot see whether that table is erased, so the purge is [not complete without the option](lead-denied-role-confirms-purge-of-namesakes.md), which the tester's script expected. There is no other cost.
- **Test.** `ErasureCoverageTest.purgeNeedsAccessToAnotherDirectoryOnlyIfThatHadTheName`
