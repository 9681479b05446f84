# A failover opened a lease twice

Still open for a copy that is delayed past the committer's cached log objects, if the client's clock is ahead by more than the gap to those objects, or after five such delays of one request.
The extra lease then lasts until it expires.

- **Found by** model-made directed tests of 9b1592aa.
- **Symptom.** After a lost response, a lease whose id no client knew pinned a version and blocked `purge`.
- **Cause.** Each copy of the request opened a lease.
- **Fix.** The request carries a random `request_id`, which is logged in the holder, or in format version 1 in the record. A committer looks for it in the open leases and in its last 256 cached log objects. It answers a copy with that lease, or refuses it if the lease has closed; a client that still waits then sends a new request. Earlier releases replay both forms with the same digest.
- **Second fix.** In 6a28fa52, a copy that was delayed past a checkpoint or those objects still opened a lease. The request now carries the time of its first send, and a committer whose search does not reach that time refuses it. Only a client that still waits repeats it, with the same id and no timestamp.
- **Third fix.** The refusal names the committer's head, and the repetition is bounded by that sequence, three times at most, so that an overload starves no opening. In format version 1, the owner of a transaction's lease holds the request id, which every release replays as text.
- **Options that were not built.** A log sequence as the first bound needs no clock, but an idle handle of a busy table knows no recent one, so most of its transactions would start with a refusal. Ids in `TableHeader` make the `verify` of 6a28fa52 report damage. Ids in the checkpoint manifest would still need a bound.
- **Why no check of the timestamp suffices.** A committer could refuse a timestamp from its future. The repetition then opens the lease at once, before that timestamp. A copy that is delayed by more than the clock's error passes the check,
  and a search that reaches its timestamp still misses the opening. So only a sequence bound closes the case, at the price above.
- **Cost.** 9 bytes for each lease, and a scan of those objects for each log object that opens a lease.
- **Test.** `LeaseExpiryTest.opensOneLeaseForAllCopiesOfARequest`, `LeaseOpeningTest`, and the seeded bugs `lease-opened-for-each-copy`, `lease-opened-for-late-copy`, `lease-opened-for-late-repetition`, `lease-opened-twice-in-version-1` and `lease-opened-for-unsearched-copy`
