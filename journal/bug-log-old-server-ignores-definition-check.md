# A released server ignored the definition check

Still open for an `alter` that lands while the request is in flight, if it drops no field or is not the first since a transaction's read version. The table is then as if the write had come first, so no value is lost.
A released server has no rule by which such an `alter` refuses a plain write, and refusing all of its commits would end the documented rollback.

- **Found by** a model tester.
- **Symptom.** After a server rollback, a handle appended to a replaced column.
- **Cause.** Released servers ignore `required_definition_version`, and the handle learned that only from the answer to a commit that had already landed.
- **Fix.** An unchecked request uses a gRPC method that those servers lack. The client then checks the head, and adds a read predicate that names every field and matches no file. Both releases refuse such a request atomically if a field has been dropped.
- **Cost.** Through a released server: one head read for each commit, and one rejected call for each handle.
- **Test.** `DefinitionCheckTest.checksADropThatLandsJustBeforeAnOldServerGetsTheRequest` and `refusesTheFirstCommitThroughAnOldServerAfterANameIsReused`, whose second case is an expected failure.
