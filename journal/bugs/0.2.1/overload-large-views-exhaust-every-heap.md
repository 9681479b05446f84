# Large views exhausted the heap of every process

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** After 560 views of 250 KB, an append to an unrelated table ran out of 256 MiB.

**Cause:** Every view's text was in the catalog's checkpoint and state.

**Fix:** Beyond a total of 4 MiB, a text goes into its own object, which costs one request for each write and read of that view. Release 0.2.0 refuses such views, which is why small catalogs stay as they are. A catalog that 0.2.0 has already filled shrinks as its views are replaced.

**Test:** `WarehouseCatalogTest.boundsTheTextOfViewsInTheCheckpoint`.
