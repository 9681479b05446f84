# The expiry of a table erased an unknown bound that its successor had not stored

- **Found by** model-made tests of 12a56a8c.
- **Symptom.** A table with [an unknown bound](fix16-unknown-bound-outlasts-upgrade.md) passed on its initial name, was dropped and expired. `changes --from` accepted its versions in the name's next table, and omitted rows.
- **Cause.** A successor stores no unknown bound that it can compute again. It still removed the former name from the predecessor, whose entry was then removed at its expiry.
- **Fix.** While the successor has stored no bound, the name moves to `unlisted_former_names`, as for a view.
- **Cost.** The retired entry remains while the bound is unknown.
- **Test.** `ReturningNameTest.keepsAnUnknownBoundAfterThePredecessorExpires`.
