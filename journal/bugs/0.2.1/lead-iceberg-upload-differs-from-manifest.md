# An overwritten upload committed under an earlier manifest

A model-made review of 0b923a3e found it.

**Symptom.** A delayed request could commit another driver's file of the same name.

**Cause.** The copy was not compared with the manifest.

**Fix.** A file must have the size and row count of its manifest entry. Two drivers also get different directories now.

**Test.** `IcebergAppendRetryTest.refusesAFileThatDiffersFromItsManifest`.
