# A released server took an added column for a dropped one

- **Found by** a model tester.
- **Symptom.** A transaction was refused after two concurrent `alter` commits had each added a column.
- **Cause.** [The predicate for released servers](log-old-server-ignores-definition-check.md) named the head's fields, and the server checks it against every definition since the read version.
- **Fix.** A transaction whose definition has changed since its read version gets only the check of the head.
- **Cost.** A drop that lands while such a request is in flight does not refuse it.
- **Test.** A refusal of such servers has replaced the predicate and its test. See `RollingUpgradeIT.refusesAServerThatCannotCheckTheDefinition`.
