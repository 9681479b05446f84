# A killed rename blocked the former name

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** A token with rights only on the former name could never create it again.

**Cause:** The pending entry still claimed the name, and the read of its directory was denied.

**Fix:** A caller who may read the name, and is denied its pending claimant, knows that the claimant has another name. The name then counts as free, and the server revokes the claim.

**Test:** `WarehouseCatalogTest.createsTheFormerNameOfAKilledRenameWithoutARightOnTheNewOne`.
