# admitted-replaced-s3-log-loses-commit

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After a table on S3 was restored under a running server, that server acknowledged a commit beyond the end of the log.
- **Cause:** Only a local directory was checked for the known head.
- **Fix:** A bucket is checked too, unless it has shown that head within the last second. The check overlaps a probe, and precedes a create.
- **Cost:** One GET for a read or commit after an idle second, which adds a round trip to such a commit through a server.
- **Limit:** A process that commits every second during the restore leaves a gap, which `repair` and `verify` report. The process fails that table's requests until it is restarted.
- **Test:** `LogGapTest.commitsNothingAfterAHeadThatTheStoreHasLost`. `UnknownOutcomeTest.commitsOnceWhenAWriteLandsAfterItWasFoundAbsent` had assumed that no attempt of the engine outlasts the call, and now waits for the last one.
