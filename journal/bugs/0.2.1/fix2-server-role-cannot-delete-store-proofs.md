# The manual's server role could not delete store proofs

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** With that role, each start of a server logged a denial, and the old proofs stayed.

**Cause.** 3412509f [deletes them](lead-store-proofs-never-deleted.md), but the role lacked that right.

**Fix.** The manual's role has `s3:DeleteObject` on `catalog.log/store_proofs/*`, and the changelog has the upgrade step.

**Cost.** Existing roles need that right.

**Test.** None. The documented role was not run again.
