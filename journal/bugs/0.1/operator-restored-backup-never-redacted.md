# A restored backup kept erased values in the log

Found by a model tester.

- **Symptom.** `verify` passed and `purge` reported `complete`.
- **Cause.** Redaction continued from its recorded progress, and an add-only backup had the original objects.
- **Fix.** `verify` reports an original below that progress. A requested full sweep, as in `purge` and a server's weekly pass, checks up to 2,048 evenly spaced objects, and redacts the whole range again if one is an original. In a longer log, a short range of originals can take several sweeps to find.
- **Test.** `ErasureTest.redactsTheOriginalsOfARestoredBackupAgain`
