# A multi-insert conflicted with its own schema change

**Found by** a model tester.

**Symptom.** With `mergeSchema` in two branches, the first committed, and the second failed with the advice to run the statement again.

**Cause.** The fix that applied `mergeSchema` to SQL planned each branch on the old schema, which the first commit replaced.

**Fix.** A branch whose planned schema an earlier branch has committed writes to that version. Any other branch that the change would invalidate is refused
before the first commit.

**Cost.** Different changes in two branches, a later overwrite without the change, and a read of the target need `ALTER TABLE` first.

**Test.** `MultiInsertTest`.
