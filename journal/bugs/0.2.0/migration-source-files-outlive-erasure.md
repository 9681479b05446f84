# A purge was complete while a migrated table's source kept erased rows

**Symptom.** After `adopt`, cleanup and `purge` left the source's metadata, the files that it had removed before the adoption, and those that it never committed. `purge` named the root, but was complete.

**Cause.** Cleanup deletes an adopted file only if the table has listed it since the adoption.

**Fix.** `purge` lists each adopted root, and is incomplete while that has an object which no retained version lists. `--list-source-files` prints those objects. The search keeps 8 bytes for each listed file, and was not timed on a large root.

| Rejected option | Reason |
|---|---|
| Delete every unlisted object under the root | A new Iceberg table of the same name gets the same default location, and another table may have imported files from there. |
| Delete the paths that the source's metadata names | It misses uncommitted files and those of expired history, so `purge` would still need the listing. |
| Report only known extensions | Some writers give data files no extension. |

Delta's fence is never named: without it, a restarted writer would create a new table in the root, whose `VACUUM` would delete the adopted files.

**Test.** `SourceErasureTest`.
