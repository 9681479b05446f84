# A REST catalog's response replaced the file access

Model-made tests of 0b923a3e found it.

**Symptom.** `migrate` failed with a `ClassNotFoundException` for the `io-impl` that the catalog named.

**Cause.** Tablelog's file access was only a client property, which a response overrides.

**Fix.** The REST client gets a fixed factory.

**Test.** `RestSourceTest`.
