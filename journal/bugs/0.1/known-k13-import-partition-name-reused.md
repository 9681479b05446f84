# A partition directory was matched to the former owner of its name

Model-made directed tests of 9b1592aa found it.

**Symptom.** After `day` was renamed and added again, `day=5` filled the renamed column.

**Cause.** Only names inside a file were checked for ambiguity.

**Fix.** `FileInspector.resolveName` resolves both kinds of name.

**Test.** `ImportTest.refusesDirectoryWithReusedColumnName`.
