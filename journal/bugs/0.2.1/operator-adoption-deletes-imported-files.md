# An adopted table deleted the files that another had imported

A model-made test of 7792c694 found it.

**Symptom.** A directory was imported, converted to Delta, migrated and adopted. After a compaction and a cleanup, the importing table's files were gone.

**Cause.** An import leaves no mark in its directory, and `adopt` looked only for an owner marker.

**Fix.** Before the fence, `adopt` reads the import locations of the warehouse's tables, and refuses while one lists a file under the source's root. That costs a read of each table's head.
It cannot see another warehouse or a table that it may not read, and does not protect earlier versions. A second follower of the source is only a copy, and its next catch-up is refused.

**Test.** `SourceFenceTest.refusesToOwnFilesThatAnotherTableHasImported`.
