# A namespace was dropped although it had a table

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** A role that may only read the catalog created a dropped table again, and `drop-namespace` then succeeded.

**Cause:** The denied claim was ignored, and the drop trusted the entry.

**Fix:** A numbered directory needs its claim, so such a role creates and drops those tables only through a server. For tables that 0.2.0 created without a claim, the drop of a namespace opens its dropped tables, and a refresh adds a missing namespace.

**Test:** `WarehouseCatalogTest.createsNoTableInANamespaceWithoutAClaim` and `keepsANamespaceWhoseTableWasCreatedWithoutAClaim`.
