# An advance turned off the check for replaced fields

- **Found by** a model tester.
- **Symptom.** A Java transaction that called `advanceReadVersion()` committed values into a dropped column.
- **Cause.** The default check took the written schema from the latest read version.
- **Fix.** The transaction also checks each earlier schema under which it had returned its allocator or had files.
- **Cost.** After such a refusal, the program must begin a new transaction or set its own check.
- **Test.** `DefinitionCheckTest.checksTheSchemaBeforeAnAdvanceOnlyIfFilesMayHaveBeenWrittenWithIt`
