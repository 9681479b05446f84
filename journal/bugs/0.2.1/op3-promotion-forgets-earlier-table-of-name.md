# A promoted table accepted a version of an earlier table of its name

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** After a drop, a rename onto the name, a backup and a promotion, `changes --from` a version of the dropped table returned the other table's commits.
- **Cause.** The bound of those versions was only in the source's catalog.
- **Fix.** A backup stores it in `ReplicaState`. The promotion's claim copies it into the catalog before the table exists, and the table inherits it like any other. A replica of 0.2.0 gets it with its next copied commit, or with the fence.
- **Cost.** One read of the source's catalog in the first copy, and after each rename.
- **Test.** `PromotedTableTest.refusesTheVersionsOfAnEarlierTableOfTheNameInTheSource`
