# A purge was complete although a copy of its digests remained

- **Found by:** A model-made review, before any release had it.
- **Symptom:** `purge --version N` reported completion up to 20 days before the digests of keys that were deleted by version N expired.
- **Cause:** A later delete that replaces a marker copies the other markers of its file as digests. `DeletedValueSearch` followed only the copies that compactions make, and took this one for a later deletion.
- **Fix:** A digest file counts as earlier if its commit removes an earlier vector.
- **Elsewhere:** Statements and change batches both make that copy. The other copies of markers are compactions.
- **Test:** `DeleteMarkerTest.purgeWaitsForADigestThatALaterDeleteHasCopied`.
