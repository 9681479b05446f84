# `revert` took a reused name for a dropped column

**Found by** model-made tests of 0b923a3e.

**Symptom.** After a rename and a new column of the former name, earlier commits could not be reverted.

**Cause.** The check was that of streams, which address columns by name. A revert reads by field id.

**Fix.** Only an absent field id is refused.

**Cost.** None.

**Test.** `RevertTest.revertsAfterAColumnNameIsReused`.
