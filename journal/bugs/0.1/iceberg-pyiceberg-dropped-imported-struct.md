# pyiceberg failed on imported files after a nested column was dropped

Found by a model tester. 9b1592aa has the bug too.

- **Symptom.** Every scan failed after a struct or list column of an imported file was dropped.
- **Cause.** pyiceberg needs an id for every field of a file. The name mapping kept a dropped field, but neither its children nor its other spellings.
- **Fix.** It has both.
- **Test.** `IcebergLayoutTest.mapsTheMembersOfADroppedStruct`
