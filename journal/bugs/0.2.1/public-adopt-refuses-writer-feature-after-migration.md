# adopt failed on an unknown writer feature

Model-made tests of 0b923a3e found it.

**Symptom.** A Delta table with `icebergCompatV1` or `liquid` could be migrated, and never adopted.

**Cause.** Delta Kernel throws when it resolves a feature that it lacks.

**Fix.** The fence copies the declared names, and expands only legacy versions.

**Test.** `SourceFenceTest.keepsAnUnknownWriterFeatureInTheFence`.
