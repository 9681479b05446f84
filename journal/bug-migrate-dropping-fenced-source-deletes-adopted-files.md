# Dropping the fenced source deleted the adopted files

Model-made tests of 0b923a3e found it.

**Symptom.** `DROP TABLE ... PURGE` of the renamed Iceberg table deleted every data file.

**Cause.** That table still had `gc.enabled=true`.

**Fix.** `adopt` and its reruns set `gc.enabled=false` after the adoption's commit; before it, the table would disown the files. The drop of a managed Delta table remains: its metastore deletes the directory without reading the log, and `adopt` knows no metastore.

**Test.** `SourceFenceTest.keepsAdoptedFilesWhenTheSourceIsPurged`.
