# An Iceberg append failed after a rename

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** An append through a server that had missed a rename ended with an unknown outcome.

**Cause:** The cached name was authorized once, and the log denied it.

**Fix:** The name is confirmed in the head first, so a lost right gives 403. An attempt that a rename overtakes is repeated under the new name. Tokens with several rules pay one read of the head.

**Test:** `IcebergAppendTest.appliesTheRightsOfANameThatTheServerHasNotSeen`.
