# Another table failed a job with a per-table storage role

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `tablelog tables` and a rerun of Spark's `createOrReplace()` failed with 403 on an unrelated table.
- **Cause.** The listing skipped only the tables that a token denies, and the rerun listed all tables to find one.
- **Fix.** The listing also omits a table for which storage answers `AccessDenied`. The rerun reads only its own table.
- **Test.** `TableListingTest.omitsATableThatTheStorageRoleMayNotRead`
