# iceberg-pyiceberg-dropped-imported-struct

- **Found by:** A model tester. 9b1592aa has the bug too.
- **Symptom:** **Open.** pyiceberg cannot scan imported files after one of their struct or list columns is dropped.
- **Cause:** `NameMapper` keeps a dropped field in the name mapping, but not its children.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `IcebergLayoutTest.mapsTheMembersOfADroppedStruct`, which is expected to fail.
