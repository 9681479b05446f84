# A running client wrote into a gap of the catalog

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** An idle client acknowledged a namespace that it wrote in place of a lost object, and so forked the log.

**Cause:** A process that knew the catalog probed one object ahead.

**Fix:** Each write first lists the later objects, which finds a gap of any length and also keeps `upgrade-warehouse` from forking a log that lacks its first objects. That costs one listing for each catalog write. A read after a minute of idleness probes 16 objects, and so does not depend on a listing.

**Test:** `WarehouseCatalogTest.writesNothingIntoAGapOfTheCatalog`.
