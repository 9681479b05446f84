# `purge` missed a replaced table whose drop had expired

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** After `drop crm.users`, a rename onto that name and a routine cleanup, `purge crm.users` was complete while the dropped table's log had the values. `maintain crm.users` never erased them.
- **Cause.** The catalog removes the entry of a numbered directory when its table expires, which precedes the erasure. Both searches read only entries.
- **Fix.** `FormerDrops` also reads the numbered directories without an entry. Keeping the entries longer would not restore those that are already gone.
- **Cost.** Unless the table is in `NAME/` and was never renamed, a purge reads the head of each such directory, and a named worker does so once. If another directory has had the name, and storage denies one of them, the purge needs `--only-directory`.
- **Test.** `ErasureCoverageTest.erasesAnExpiredTableThatTheCatalogNoLongerLists`
