# storage-hedge-budget-fails-reads-on-paused-node

- **Found by:** A model tester. It was a regression of the hedge budget, and no release had it.
- **Symptom:** With one of three storage nodes paused, up to 12 of 128 reads of 4 MiB failed after 10 s.
- **Cause:** Retries end after 5 s and a request times out after 10 s, so a hedge was the only retry of a timeout. The budget denied it.
- **Fix:** A call that was denied a hedge gets its retry period once more, from its next failure. The first attempt did this for the table engine too, whose
  log write then landed after its commit had timed out, which `UnknownOutcomeTest` detected. The engine has its own retries, and is exempt.
- **Cost:** If the whole store is silent, such a call fails after about 25 s instead of 10 s.
- **Test:** `HedgedCallTest`.
