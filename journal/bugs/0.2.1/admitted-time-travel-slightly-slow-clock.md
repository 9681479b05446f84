# A clock within `doctor`'s limit changed the answer of time travel

**Found by** model-made tests of 0b923a3e.

**Symptom.** After a delete by a writer whose clock was 25 s slow, a time before the delete omitted the row.

**Cause.** A log object that the store received after the requested time was accepted within 60 s of its own timestamp.

**Fix.** That tolerance is 5 s, and `doctor` accepts 3 s, without the duration of its PUT. No tolerance is impossible: an object always arrives after its timestamp, so the times that `history` prints would be refused. Ordering by the store's time was rejected, because copies change it, and S3 has only seconds.

**Cost.** A time between an object's timestamp and an arrival over 5 s later is refused. That affects slow writes, a store whose clock is that fast, and a replica that lagged that much.

**Test.** `TimeTravelTest.refusesATimeBeforeTheStoreReceivedACommitOfAnIdleTable`.
