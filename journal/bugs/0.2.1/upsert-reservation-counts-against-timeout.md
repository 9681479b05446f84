# The wait for a reservation counted against an upsert's timeout

**Found by** model-made tests of 0b923a3e.

**Symptom.** With a server, an upsert behind a reservation of 70 s failed after 30 s, while an append waited and committed.

**Cause.** The client had one fixed deadline, and did not learn why its batch waited.

**Fix.** After half of the client's remaining time, a sequencer whose commits to the table have met a reservation answers `delayed`. The client restarts its timeout and sends the batch again, which joins the queued copy. The protocol has two new fields; a client that does not set `delay_report_ms` never gets that answer. Queued batches whose calls have ended now count against the sequencer's memory.

**Test.** `BatchRulesTest.waitsForAReservationBeyondTheRequestTimeout`.
