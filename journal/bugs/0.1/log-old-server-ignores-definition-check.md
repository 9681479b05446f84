# A released server ignored the definition check

- **Found by** a model tester.
- **Symptom.** After a server rollback, a handle appended to a replaced column.
- **Cause.** Servers before 6a28fa52 ignore `required_definition_version`.
- **Failed attempt.** The client checked the head itself, and added a read predicate that named every field. That still missed an `alter` in flight that dropped no field.
- **Fix.** Such a request uses a gRPC method that those servers lack, and fails with "upgrade all servers first". The pauses of a busy server for direct writers of the first release were removed too.
- **Test.** `RollingUpgradeIT.refusesAServerThatCannotCheckTheDefinition`, against both releases.
