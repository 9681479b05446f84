# A lease request that timed out left a pin

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After an outage that outlasted the request timeout, a transaction's lease stayed open beyond `Catalog.close()`, and delayed cleanup and `purge` until it expired.
- **Cause:** The client forgot a lease whose release had failed, and an opening whose outcome was unknown.
- **Fix:** `PendingReleases` repeats the release every 5 s, one lease at a time, and once more at `close()`. It finds the lease of a failed opening by sending the same request id again.
- **Cost:** An opening that never landed is opened and closed, with two log records. `close()` may wait up to 5 s for these releases. Beyond 1,024 pending releases, or after a `close()` during the outage, a lease still lasts until it expires.
- **Test:** `LeaseReleaseTest`.
