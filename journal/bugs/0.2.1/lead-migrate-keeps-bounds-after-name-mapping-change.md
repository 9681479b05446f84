# A catch-up kept the bounds of exchanged names

Model-made tests of 0b923a3e found it.

**Symptom.** After an Iceberg source exchanged two mapped names, filters missed rows and a delete removed too many.

**Cause.** The statistics of files without field ids depend on the name mapping.

**Fix.** A run that gives a name to another field inspects all files again, and replaces the wrong descriptions.

**Test.** `UntrustedSourceTest.describesFilesAgainWhenTheirNamesDenoteOtherColumns`.
