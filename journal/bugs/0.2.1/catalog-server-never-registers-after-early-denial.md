# A server never registered after an early denial

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** The first server of a warehouse, which storage refused at its start, stayed unlisted.

**Cause:** Only its first attempt could create the catalog.

**Fix:** It repeats that step until it has succeeded once, and warns if the warehouse then has no catalog.

**Test:** `MembershipTest.createsTheCatalogOnceStorageAcceptsTheFirstServer`.
