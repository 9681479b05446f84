# The upload of a long-paused writer outlasted the erasure deadline

A stated limit for an upload after day 27. The writer can be paused after its last check and before its PUT. The store accepts that PUT at any later time, because
no object can fence an unconditional write, and only its writer knows the key. So no fix is possible for the writers of both releases, or for a program that writes its own file to an allocated path.

For Tablelog's current writers, a fence was built and undone. `Table.getObjectStore` created an empty object, confirmed the lease, and then wrote with `If-Match`, which should fail once cleanup has deleted that object.

- The upload still landed in the simulation, after cleanup had deleted the empty object. That store follows MinIO, whose release of 2025-01-20 answered a PUT with `If-Match` on an absent key with 200, and stored it. Amazon S3 was not tried.
- Each upload took three requests and a read of the head, so appends depended on reads. Six more tests of the verification module failed. In one overload seed, 582 of 7,230 appends committed.

A resumed writer cannot close the gap either, so that was not built. The value is stored from the PUT on, the writer may die before any further request, and the manual's writer roles have no right to delete.
Emptying the key instead would destroy a live file if a program offers a committed file again after its lease has closed.

`ErasureTest.storesNoDeletedValueThatAWriterUploadsAfterTheDeadline`, an expected failure, delivers such a request after the
deadline and after its writer has died.

Found by a model-made review of erasure.

- **Symptom.** A copy of a deleted row that arrived on day 23 stayed beyond day 30.
- **Cause.** Only a full sweep finds it, and those were 7 days apart.
- **Fix.** A table with a baseline is swept daily. An upload can arrive at any time, so no interval covers every pause: one that arrives after day 27 can still stay for up to two days. Cost: seven times as many full sweeps.
- **Test.** `ErasureTest.deletesTheUploadOfAWriterThatWasPausedFor27DaysByTheDeadline`
