# A fast clock postponed erasure

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A row that a client deleted with a clock one year ahead had a deadline one year ahead.
- **Cause.** The purge schedule, the backlog and the retention trusted a writer's timestamp.
- **Fix.** A deletion time in the future is due at once, and the backlog uses the store's time instead of a future one. Retention accepts any later object that is old, and a pass writes one if the head's time is in the future.
- **Test.** `CompactionPlannerTest.purgesAFileWhoseDeletionTimeIsInTheFuture` and `ErasureTest.erasesTheLastCommitOfAWriterWhoseClockIsAhead`
