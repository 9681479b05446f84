# A transaction added a vector although vectors were off

**Found by** a model tester.

**Symptom.** `replaceVector` committed on a table with `deletion-vectors=false`.

**Cause.** Only an `alter` after the read version was checked.

**Fix.** `replaceVector` throws, and a transaction that gives a file its first vector commits only under a definition that allows it. A restore still brings
back the vectors of its version, which has no other description.

**Cost.** None.

**Test.** `DefinitionCheckTest.givesNoFileItsFirstVectorWhileVectorsAreOff`.
