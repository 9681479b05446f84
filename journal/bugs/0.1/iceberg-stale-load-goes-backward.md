# A load that accepts staleness went backward

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After a large commit to a table of format version 1, one server returned version 3 and another then version 2.
- **Cause.** Staleness lasted until a publication, which in that format only its own server sees. Likewise `/iceberg` ignored the publications of `/iceberg-v3`.
- **Fix.** Format version 1 ignores the header, so its loads wait for a large commit. In version 2, a publication in either Iceberg format ends the staleness.
- **Test.** `LocalExportTest.returnsALargeCommitOnEveryServerDespiteAcceptedStaleness`, `SharedExportTest.returnsALargeCommitThatTheOtherFormatHasPublished`
