# A failover opened a lease twice

Still open if the committer of a copy does not have the first opening in those 256 objects, and that lease has closed or is of format version 1. The extra lease then lasts until it expires.

- **Found by** model-made directed tests of 9b1592aa.
- **Symptom.** After a lost response, a lease whose id no client knew pinned a version and blocked `purge`.
- **Cause.** Each copy of the request opened a lease.
- **Fix.** The request carries a random `request_id`, which is logged in the holder, or in format version 1 in the record. A committer looks for it in the open leases and in its last 256 cached log objects. It answers a copy with that lease, or refuses it if the lease has closed; a client that still waits then sends a new request. Earlier releases replay both forms with the same digest.
- **Cost.** 9 bytes for each lease, and a scan of those objects for each log object that opens a lease.
- **Test.** `LeaseExpiryTest.opensOneLeaseForAllCopiesOfARequest`, `LeaseOpeningTest`, and the seeded bugs `lease-opened-for-each-copy` and `lease-opened-for-late-copy`
