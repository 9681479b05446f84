# log-advance-adds-required-member

- **Found by:** A model tester of the fix of `log-advance-changes-decimal-scale`.
- **Symptom:** A transaction's files with a new struct committed under another process's struct of that name, which had a further required member.
- **Cause:** The check visited only the fields that the transaction knew.
- **Fix:** It visits the required fields of the committed schema whose parent the files have.
- **Cost:** None.
- **Test:** `DefinitionCheckTest.refusesFilesThatLackARequiredMemberOfTheirNewStruct`.
