# A purge stayed incomplete beside an Iceberg fence

- **Found by:** A model-made review of the fixes to 0b923a3e.
- **Symptom:** If `adopt` had put the fence in `_tablelog_fence/`, every purge named its files as the source's remains, and advised deleting them.
- **Cause:** The search exempted only Delta's fence and the owner marker.
- **Fix:** It also exempts that table's metadata files, which hold no values. Other objects there are still named.
- **Cost:** None.
- **Test:** `SourceErasureTest.namesNoMetadataOfAFenceUnderTheRoot`
