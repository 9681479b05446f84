# A load failed if a purge finished while it ran

- **Found by:** A model tester, who paused a server during loads.
- **Symptom:** 42 of 288 loads of the current table got HTTP 500.
- **Cause:** The load converted a deletion vector that the purge had deleted meanwhile. Only an expired version made a load start again, and a missing object did not.
- **Fix:** A load also starts again from the head after a missing object: once, and then while the oldest retained version keeps advancing. It gets 404 if its own version has expired, and 503 after five attempts.
- **Cost:** A load of a table that has lost a vector makes two attempts before it fails.
- **Test:** `SnapshotsTest.loadsTheNextHeadIfAVectorExpiresDuringTheLoad`, `reportsTheExpiryOfAVersionWhoseVectorIsDeletedDuringTheLoad` and `reportsAMissingVectorOfTheHead`.
