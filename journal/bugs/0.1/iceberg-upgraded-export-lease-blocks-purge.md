# An export's lease from before an upgrade blocked `purge`

Found by a model tester.

- **Symptom.** After an Iceberg load and `upgrade`, `purge` failed for up to 140 minutes.
- **Cause.** It closed only leases of the kind `EXPORT`, and format version 1 records no kind.
- **Fix.** It also closes a lease without a kind whose owner is exactly that of an export.
- **Test.** `LocalExportTest.closesItsLeasesForAnImmediateErasureAfterTheUpgrade`
