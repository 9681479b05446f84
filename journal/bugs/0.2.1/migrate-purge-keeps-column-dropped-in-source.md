# A purge kept a column that the source had dropped

Model-made tests of 0b923a3e found it.

**Symptom.** `purge` was complete while adopted files stored the values.

**Cause.** Drops were found only by comparing the table's own definitions.

**Fix.** A migration counts as a drop of every stored field that the table never had, except lineage and Delta's metadata columns, unless it has recorded that no file has one. Cost: the footers of such a table are read as after any drop.

**Test.** `SourceErasureTest.erasesAColumnThatTheSourceDroppedEarlier`.
