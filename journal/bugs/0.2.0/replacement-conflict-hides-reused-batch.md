# A replacement with a reused batch id was refused as a conflict

Found by seed 2926 of the simulation, after other changes had shifted its events.

- **Symptom.** A replacement had the batch id of an earlier append, and a column that it had read was replaced. It failed with `CommitConflictException`, which invites a retry, instead of `BatchReusedException`. Nothing was committed.
- **Cause.** The committer looks up a replacement's batch under two keys. The client's definition check read only one before it refused.
- **Fix.** It also reads the key in the replaced table.
- **Test.** `DefinitionCheckTest.reportsTheReusedBatchOfAReplacementBeforeItsConflict`
