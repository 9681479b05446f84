# A purge was complete although a restore had undone its rewrite

- **Found by** a model tester.
- **Symptom.** After a restore during each of its two rounds, `purge` reported `complete`, while a live file stored the deleted row. With a long retention, one restore sufficed, just before the pass that expired its version.
- **Cause.** The purge checked that erasure had passed its last rewrite, but not that the rewrite still held.
- **Fix.** After the erasure, when no restore can reach the rewrite's inputs any more, it reads the history since the start of that rewrite. If a restore has added files with deleted rows, or the table has dropped columns, it rewrites again. It is incomplete after five rounds, or at once if it does not wait for the retention.
- **Cost.** A read of the history for the duration of a round. A drop during the last round costs another round.
- **Test.** `PurgeTest.isCompleteOnlyIfNoRestoreHasUndoneItsLastRewrite` and `isIncompleteIfTheDeletedRowsFileIsRestoredJustBeforeItExpires`
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. It searches again after each erasure.
