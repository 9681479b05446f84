# The early conflict check ignored the definition

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** `checkConflicts()` passed for a transaction with schema changes after another `alter`, although its commit was refused.

**Cause and fix.** Only the commit ran the rules on the definition. Both share `RecordRules.checkDefinition`, at no cost.

**Test.** `DefinitionCheckTest.reportsTheConflictOfASchemaChangeEarly`.
