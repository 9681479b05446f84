# The upload of a long-paused writer outlasted the erasure deadline

Still open for an upload after day 27. The writer can be paused after its last check and before its PUT. The store accepts that PUT at any later time, because
no object can fence an unconditional write, and only its writer knows the key. So no fix is possible for the writers of both releases, or for a program that writes its own file to an allocated path.

That proof does not cover Tablelog's current writers. They could create an empty object, confirm their lease, and then write with `If-Match`, which fails once cleanup has deleted the empty object. That was not built.
It would add a PUT and a lease check to every data file, staged list and checkpoint part, and would leave the other writers as they are.

`ErasureTest.storesNoDeletedValueThatAWriterUploadsAfterTheDeadline`, an expected failure, delivers such a request after the
deadline and after its writer has died.

Found by a model-made review of erasure.

- **Symptom.** A copy of a deleted row that arrived on day 23 stayed beyond day 30.
- **Cause.** Only a full sweep finds it, and those were 7 days apart.
- **Fix.** A table with a baseline is swept daily. An upload can arrive at any time, so no interval covers every pause: one that arrives after day 27 can still stay for up to two days. Cost: seven times as many full sweeps.
- **Test.** `ErasureTest.deletesTheUploadOfAWriterThatWasPausedFor27DaysByTheDeadline`
