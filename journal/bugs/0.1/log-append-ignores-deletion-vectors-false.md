# An append added a vector although vectors were off

- **Found by** a model tester, as a lead, and reproduced by the first test below.
- **Symptom.** `Append` committed a new file with a deletion vector to a table with `deletion-vectors=false`.
- **Cause.** Only transactions had [the check](log-vector-ignores-deletion-vectors-false.md). `TableCreation` lacked it too.
- **Fix.** `PendingCommit` creates the check for appends and transactions, and a caller's own check does not replace it. A creation refuses such a file when it is added.
- **Cost.** None.
- **Test.** `DefinitionCheckTest.appendsNoVectorWhileVectorsAreOff` and `createsNoTableWithAVectorWhileVectorsAreOff`.
