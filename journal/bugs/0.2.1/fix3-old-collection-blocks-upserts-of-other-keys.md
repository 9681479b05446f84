# An old collection blocked upserts of other keys

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** Once a commit since a session's collection had expired, each of its upserts from local rows failed with a `VersionUnavailableException`.
- **Cause:** Each write read the change feed from the collection on.
- **Fix:** Once a row change has passed a collection's validation, later ones validate only the retained commits. Before that, expired commits cause a `CommitConflictException` that names `read-version`.
- **Cost:** A job that writes collected rows in several statements, over more than the table's retention, can undo an expired commit, as in 0.2.0. Its plans equal those of the session above, and the expired rows are gone. Each write still reads the retained feed, because its keys can differ from the previous write's.
- **Test:** `EarlierReadTest.upsertsOtherKeysAfterTheCommitsSinceACollectionHaveExpired` and the test after it. `refusesALaterRowChangeThatUndoesAnExpiredCommit` is expected to fail.
