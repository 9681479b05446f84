# A failover opened a lease twice

Still open in two cases, where the extra lease lasts until it expires: format version 1, which stores no holder, and a copy that is decided after the first lease has closed.

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After a lost response, a lease whose id no client knew pinned a version and blocked `purge`.
- **Cause.** Each copy of the request opened a lease.
- **Fix.** The holder carries a random `request_id`, and a committer answers a copy with the open lease that has it. Earlier releases copy the holder whole, unknown fields included, so the state digest agrees. Cost: 9 bytes for each lease, and one scan of the open leases for each opening.
- **Test.** `LeaseExpiryTest.opensOneLeaseForAllCopiesOfARequest`, and the seeded bug `lease-opened-for-each-copy`
