# A replacement failed other clients' commits

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A replacement with a file of a durable lease had an unknown outcome on every attempt, and so did all requests of its round.

**Cause.** The upload was checked before the drop, which closes its lease. The exception then failed the whole round.

**Fix.** Such a replacement is invalid. Any exception while a request is decided fails only that request: the round is discarded, and the others are decided
again.

**Cost.** None.

**Test.** `RoundIsolationTest` and `CommitOutcomeTest.rejectsAReplacementWithAFileOfAnotherLease`.
