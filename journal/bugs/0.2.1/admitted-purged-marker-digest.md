# A complete purge left a digest of the deleted key

Found by model-made tests of 0b923a3e. `purge` reported `complete`, while a marker's digest identified a phone number among 1,000 candidates.

**Cause.** `DeletedValueSearch` did not count digest files.

**Fix.** They count like any file with an earlier vector. While one is live, the purge is incomplete, and reports `DELETE_MARKERS` with the end of the marker and of the following retention. It removes expired markers itself. Later markers do not count.

**Cost.** Such a purge is complete after up to 27 days instead of 7. Removing the marker early would let late changes revive the row.

**Test.** `DeleteMarkerTest.purgeIsIncompleteUntilTheDigestHasLeft`.
