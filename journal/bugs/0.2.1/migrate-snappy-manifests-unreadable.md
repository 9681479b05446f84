# Manifests in Snappy were unreadable

Model-made tests of 0b923a3e found it.

**Symptom.** `migrate` failed with "Unrecognized codec: snappy".

**Cause.** Avro registers that codec only with snappy-java.

**Fix.** A codec on aircompressor is registered where Avro has none. snappy-java lost, because every server would extract its native library.

**Test.** `ConversionTest.readsSnappyManifests`.
