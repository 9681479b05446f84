# A purge missed a log object that a backup had restored

Still open for a log with more than 250,000 redacted objects, of which a purge reads an even sample. `verify` reads all of them. Reading all in every purge would take
many hours for a month of a busy table; this is an estimate, and was not run.

- **Found by** a model tester.
- **Symptom.** `purge` reported `complete`, although one log object of 8,200 still had the erased value.
- **Cause.** It looked for restored originals in a sample of 2,048 objects.
- **Fix.** A purge or a requested full sweep reads up to 250,000 redacted objects.
- **Cost.** Up to 250,000 GETs for each such pass.
- **Test.** `ErasureTest.purgesASingleRestoredOriginalOfALongLog`
