# overload-upserts-starve-beside-appends

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With 1.5 s for each data object and a conflicting append each second, every upsert took 30 s, so a client with a timeout of 20 s committed nothing.
- **Cause:** Each group asked for holds of 0.6, 0.6, 1.2 and 2.4 s, lost them, and waited for the budget after each.
- **Fix:** A group asks for a hold of three of its rounds, up to 30 s, through [the class that statements use](nightly-concurrent-merges-starve.md). It fails with the cause if its rounds stay longer.
  The turn of a killed sequencer ends after 3 s, instead of up to 2 minutes. Reserving the rows after a lost hold was rejected, because it evades the budget.
- **Cost:** Appends wait for a slow group's whole round. In that case upserts took 12 s at the median and 15 s at most, and the slowest append 3 s. The budget sets that rate.
- **Test:** `ContendedUpsertTest.asksForAFirstHoldThatOutlastsItsRound`.
