# Dropping the fenced source deleted the adopted files

Model-made tests of 0b923a3e found it.

**Symptom.** `DROP TABLE ... PURGE` of the renamed Iceberg table, or a plain drop of a managed Delta table, deleted every data file.

**Cause.** The Iceberg table still had `gc.enabled=true`. A metastore deletes a managed table's directory without reading its log.

**Fix.** `adopt` and its reruns set `gc.enabled=false` after the adoption's commit; before it, the table would disown the files.
`adopt` knows no metastore, but Spark records `isManaged` in a table's first commit. Before the fence, `adopt` refuses a Delta source unless that commit shows a path of its own, or `--external` declares it.
The cost is that option for every source whose first commit has expired. A table that 0.2.0 adopted gets no check.

**Test.** `SourceFenceTest.keepsAdoptedFilesWhenTheSourceIsPurged`, `needsADeclarationIfAMetastoreMayOwnTheDirectory` and `needsADeclarationIfTheFirstCommitHasExpired`.
