# `commitFiles` added a vector although vectors were off

- **Found by** a model tester.
- **Symptom.** It committed a file with a vector to a table with `deletion-vectors=false`.
- **Cause.** `commitFiles` and `importFiles` lacked [the check of appends](log-append-ignores-deletion-vectors-false.md).
- **Fix.** Their shared code applies it.
- **Cost.** None.
- **Test.** `DefinitionCheckTest.commitsNoStoredFileWithAVectorWhileVectorsAreOff`.
