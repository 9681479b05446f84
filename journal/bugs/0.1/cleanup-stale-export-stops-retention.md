# An export that nobody replaced stopped retention

Found by model-made directed tests of 9b1592aa.

- **Symptom.** In a copied warehouse, no version expired while loads continued.
- **Cause.** Each new export lease pinned that export's version, and only an expired export was withdrawn.
- **Fix.** Cleanup withdraws an export that was already outdated when a lease opened, and is still current 30 minutes later, whatever the reason. The pin itself is part of replay, and is unchanged.
- **Test.** `ErasureTest.withdrawsAnExportThatEachNewLeasePinsAgain`
