# The status page showed a table under its former rights

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** A token got the version, file count and leases of a table that had been renamed to a name without rights. A load of the append catalog opened a lease for it.

**Cause:** The right was checked on the cached name, before the head was read.

**Fix:** The status page checks again after it has confirmed the head. The append catalog and the standalone export confirm the name before their effects, which costs tokens with several rules one read of the head.

**Test:** `WarehouseCatalogTest.revealsAndChangesNothingAfterARenameThatTheServerMissed`.
