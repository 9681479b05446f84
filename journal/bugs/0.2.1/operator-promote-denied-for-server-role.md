# `promote` failed under the roles of the manual

- **Found by** a model tester.
- **Symptom.** It fenced the source, opened the replica, and then failed at every run with AccessDenied.
- **Cause.** It deleted `backup_first_log_object`, which no documented role may.
- **Fix.** If the store refuses the deletion, the promotion empties the object, which erasure would not redact. A role for one table names the replica by `DIRECTORY/`, because a search by name reads every replica's state.
- **Cost.** An empty object remains.
- **Test.** `PromotedTableTest.promotesWithARoleThatMayNotDeleteTheCopyOfTheFirstLogObject`
