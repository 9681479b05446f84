# The loser of two drops failed despite IF EXISTS

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** A drop or rename that lost to a drop threw `TableDroppedException`, which callers that tolerate a missing table do not catch.

**Cause:** The refusal was meant for an open handle, but these calls take a name.

**Fix:** They report that the table does not exist.

**Test:** `WarehouseCatalogTest.reportsATableAsAbsentToADropThatLosesToAnother`.
