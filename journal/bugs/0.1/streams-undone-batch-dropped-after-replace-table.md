# A replay of an undone micro-batch was dropped after a replacement

- **Found by:** A model-made review.
- **Symptom:** A restore undid a micro-batch that Spark had not recorded, and `REPLACE TABLE` copied the remaining rows. The replay counted as a duplicate, instead of failing.
- **Cause:** `findUndoingRestore` ignored all restores of a commit in a replaced incarnation, although that commit's duplicate reported `undone`.
- **Fix:** Both follow the same restores.
- **Cost:** None.
- **Test:** `StreamRecoveryTest.refusesReplayThatRestoreUndidBeforeAReplacement`.
- **Also:** The simulation required the former answer, and seed 902 failed. Its check now applies the rule of `undone` to both. A model that did not write this change read it, and found it as strict.
