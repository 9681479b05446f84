# A committed change of a view or namespace was reported as denied

- **Found by:** Model-made tests of cb78466b. It came with [the fix of the opposite error](lead-denied-catalog-change-reports-unknown-outcome.md), so 0.2.0 is not affected.
- **Symptom:** The store applied the write of `catalog.log/`, its response was lost, and the role's access ended. `drop-view` exited with 1 and a denial, although the view was gone.
- **Cause:** Every denial counted as conclusive, also that of a repeated create, of the read that follows `ALREADY_EXISTS`, or of a second copy of the request.
- **Fix:** The first two fail with `UndecidedCreateException`, which `CatalogService` leaves an unknown outcome. `CallHistory` does so for the third, as it does for a table's commit.
- **Cost:** A denied create waits for its other copies in flight. Otherwise each denial that is slow enough to be hedged would have an unknown outcome.
- **Test:** `WarehouseCatalogTest.reportsAnUnknownOutcomeIfAccessEndsAfterACatalogChangeHasLanded` and `HedgingObjectStoreTest.waitsForAllCopiesOfADeniedCreate`.
