# A reservation with many terms stalled the commit loop

**Found by** a model tester, as a lead.

**Symptom.** A reservation of 25,000 terms delayed an append to another partition by 8.8 s on a saturated machine.

**Cause.** `Reservations` built the predicate's index in the commit loop.

**Fix.** `ReservedPredicate` builds it on another thread, and tests the terms one by one meanwhile. A commit's long read predicates, which were indexed on the transport's thread, are indexed on a task thread.

In one run on the same machine, the slowest append then took 1.3 s.

**Limit.** A commit of thousands of files, or one that removes a reserved file, can still occupy the loop until the index exists.

**Test.** `RoundIsolationTest.decidesAppendsWhileALongReservationIsIndexedOutsideTheLoop`. The change for read predicates has no test of its own.
