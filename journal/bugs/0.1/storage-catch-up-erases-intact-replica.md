# storage-catch-up-erases-intact-replica

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** 579 of 600 acknowledged objects gave 404 after the source of a catch-up returned with an empty disk.
- **Cause:** `CatchUp` installed whatever the source answered, also a lower ballot than its scan had shown.
- **Fix:** A lower ballot fails that source. The other peer is asked, and the page is scanned again if a key remains.
- **Cost:** None.
- **Test:** `ProposalTest.keepsItsEntryIfTheSourceOfItsCatchUpLosesItsDisk`.
