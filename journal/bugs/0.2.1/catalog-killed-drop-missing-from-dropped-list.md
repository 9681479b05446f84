# A killed drop was in no listing

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After a `drop` was killed behind its commit, neither `tables` nor `tables --dropped` had the table.

**Cause:** The listing of dropped tables trusted entries with pending names.

**Fix:** Both listings filter one list of entries, which opens the undecided directories. `tables --dropped` therefore opens each dropped table that has its initial name.

**Test:** `WarehouseCatalogTest.listsTheResultOfADropOrUndropThatWasKilledAfterItsCommit`.
