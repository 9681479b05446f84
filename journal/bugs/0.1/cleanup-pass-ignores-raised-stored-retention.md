# A default pass expired a version after a longer retention was stored

- **Found by** a model tester.
- **Symptom.** `cleanup --retention 30d` succeeded while a default pass was paused at its log write. That pass then deleted a version of 8 days.
- **Cause.** `retention_<n>` is outside the log, so nothing ordered an increase with a `retain` record.
- **Fix.** An increase is followed by a barrier in the log: an empty `record_cleanup`, which every release replays. A `retain` request names the number of
  objects that it has read. Its committer looks for the next one after reading the head, and again after each barrier. An `alter` as the barrier was
  rejected by design: it adds a version, and a dropped table accepts none.
- **Cost.** One read for each `retain`, and a log object for each increase and for each pass with an explicit retention above 7 days.
  Cleaners and committers of earlier releases ignore the barrier. A crash before the barrier needed [a second fix](cleanup-crashed-server-skips-barrier.md).
- **Test.** `RetentionTest.keepsAVersionWhoseStoredRetentionIsRaisedDuringThePass`.
