# A revert whose version expired reported a missing object

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A revert that was paused before its pin, while cleanup expired its version, failed with "Object does not exist".

**Cause.** It did not compare a missing file with the retention horizon.

**Fix.** See [the same fault of queries](lead-expiring-version-reported-as-missing-object.md).

**Cost.** None.

**Test.** `ExpiringVersionTest`.
