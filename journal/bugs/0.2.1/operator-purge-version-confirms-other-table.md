# `purge --version` confirmed an erasure in another table

- **Found by** a model tester.
- **Symptom.** After two renames had replaced a table, `purge T --version N` reported a complete erasure, although the former table kept the row.
- **Cause.** The purge took the version for one of the table that had the name by then.
- **Fix.** It applies the check of `changes --from`, now in `NamedVersions`. A first purge prints `DIRECTORY/` if the name would be refused.
- **Cost.** Such a table needs `DIRECTORY/` to confirm a purge. The catalog does not record whether the predecessor was dropped or renamed, so both are refused.
- **Test.** `PurgeCommandTest.refusesAVersionThatAnotherTableHadUnderTheName` and `namesTheDirectoryIfTheNameCannotConfirmAPurge`
