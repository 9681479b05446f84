# log-private-checkpoint-hides-new-baseline

- **Found by:** The long simulation, with seeds 4053781 and 4065429 at commit 94b8e3a6.
- **Symptom:** While all checkpoints were damaged, plans failed for a part of a baseline that cleanup had replaced and deleted.
- **Cause:** Recovery rebuilt the state only if the new baseline was after the state's base. A private checkpoint can be after the new baseline and still use parts of the old one.
- **Fix:** A base records the baseline from which it was built, and recovery compares the two baselines.
- **Cost:** None.
- **Test:** `OutdatedBaselineTest`. Both seeds pass with the fix on the commit where they failed.
