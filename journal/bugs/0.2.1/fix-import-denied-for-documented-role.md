# An import failed with the documented role

Model-made tests of the fix ed12e595 found it. No release has it.

**Symptom.** `HEAD s3://bucket/_tablelog_owner failed with HTTP 403`.

**Cause.** The check for an adopted ancestor read a key that the role cannot read.

**Fix.** After a denial, the import lists that key, which needs no new right. Ignoring the denial would miss a marker, and always listing would need the right to read each local ancestor. Cost: one listing for each denial.

**Test.** `AccessPolicyTest.importsWithoutTheRightToReadOwnerMarkers`.
