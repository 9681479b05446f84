# An Iceberg append lost a replaced column

Model-made tests of 0b923a3e found it.

**Symptom.** After a column was dropped and added again, an append was acknowledged with nulls in it.

**Cause.** A stored field that the schema lacked was skipped.

**Fix.** The append is refused if a live sibling has the name of such a field. A plainly dropped column is still accepted.

**Test.** `IcebergForeignFileTest.refusesAReplacedColumnButNotADroppedOne`.
