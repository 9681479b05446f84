# A lost baseline and checkpoint lose the table

Still open if both are lost before a cleanup pass runs. Only the Parquet footers then describe the files, and no command rebuilds a table from them.

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Every command failed, although all log objects and data files existed.
- **Cause.** Redaction leaves the descriptions of old files only in the baseline and the checkpoints. A lost baseline was noticed only by a requested full sweep.
- **Fix.** Every pass checks the baseline and [repairs it](bug-operator-full-sweep-keeps-damaged-baseline.md), so that a later loss of the checkpoint costs only time. Cost: two requests for each pass.
- **Test.** `ErasureTest.repairsTheBaselineOfARetainedVersionInADefaultPass`
