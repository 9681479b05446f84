# flink-shared-sink-keeps-leases

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** With one sink object on two streams, the leases of a failed attempt were never released.
- **Cause:** Writers labelled their leases with the id of the sink object, but its aggregators took random ids.
- **Fix:** The run id also has the id of the writers' operator, which the aggregator derives from their uid.
- **Cost:** Default writer ids of new jobs are 33 characters longer.
- **Test:** `LeaseTest.releasesLeasesOfAFailedAttemptForEachUseOfOneSinkObject`.
