# Debezium's repeated events failed the task for ever

Found by model-made tests of 0b923a3e.

- **Symptom.** After a crash, a repeated update of a row that was since deleted failed with "required column is missing".
- **Cause.** The update's placeholder made it an incomplete insert.
- **Fix.** `ChangeResolver` defers an upsert with an unknown value until the end of its commit, where a delete or a later value may have settled it. Across commits, the position stores the source's LSN, and an otherwise invalid event below it is skipped. Skipping every event below it would lose data after a change of the database; for the same reason, the source's name and commit time must agree.
- **Cost.** A flattened event has no LSN, so a commit that ends between the two repeated records fails the task, until a restart reads both.
- **Test.** `IncompleteEventTest.toleratesRepeatedEvents`, `takesNoEventOfAnotherDatabaseForARepeatedOne`.
