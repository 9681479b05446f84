# A transaction's redundant schema change was lost

**Found by** a model tester.

**Symptom.** A job set a property to the value that it had. Another process changed it, and the job then committed with that other value.

**Cause.** The client dropped changes that had no effect on the read version, together with their condition.

**Fix.** Such a commit lands only under a definition on which they still have no effect.

**Cost.** None.

**Test.** `DefinitionCheckTest.refusesARedundantSchemaChangeOnlyIfAnotherCommitUndoesIt`.
