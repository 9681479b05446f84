# A purge missed a log object that a backup had restored

- **Found by** a model tester.
- **Symptom.** `purge` reported `complete`, although one log object of 8,200 still had the erased value.
- **Cause.** It looked for restored originals in a sample of 2,048 objects. A first fix only raised that to 250,000.
- **Fix.** A purge reads every redacted object, in steps of bounded memory, and clears the packs. Other full sweeps promise nothing, and keep the sample. `verify` names `purge` as the remedy.
- **Cost.** One GET for each redacted object in each pass of a purge. For a month of a busy table that takes hours; this is an estimate, and was not run.
- **Test.** `ErasureTest.purgesASingleRestoredOriginalOfALongLog`, with a log of 17 times the sample
