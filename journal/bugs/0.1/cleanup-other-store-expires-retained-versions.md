# cleanup-other-store-expires-retained-versions

- **Found by:** A model tester.
- **Symptom:** A `cleanup` with one deployment's servers and another's S3 endpoint expired the versions of the first by the retention of the second.
- **Cause:** The client compared the stores only before it committed files or publications.
- **Fix:** It compares them before every record that permits deletions, and before it first marks a lease.
- **Cost:** One read from the server and one GET for each such record.
- **Test:** `OtherStoreTest.deniesItsCleanup`
