# The upload of a long-paused writer outlasted the erasure deadline

Found by a model-made review of erasure.

- **Symptom.** A copy of a deleted row that arrived on day 23 stayed beyond day 30.
- **Cause.** Only a full sweep finds it, and those were 7 days apart.
- **Fix.** A table with a baseline is swept daily. An upload can arrive at any time, so no interval covers every pause: one that arrives after day 27 can still stay for up to two days. Cost: seven times as many full sweeps.
- **Test.** `ErasureTest.deletesTheUploadOfAWriterThatWasPausedFor27DaysByTheDeadline`
