# pyiceberg counts a null partition for an inequality (open)

Model-made tests of 0b923a3e found it.

**Symptom.** With pyiceberg 0.11, `scan("s != 'a'").count()` includes the rows of a null partition of `s`, which `to_arrow()` omits.

**Cause.** The count takes a file's row count if its partition satisfies the filter, and pyiceberg takes null to differ from `'a'`.

**Why it is the reader's defect.** pyiceberg 0.11.1 counts 2 and reads 1 row on a table of its own with the partitions `'a'`, `'b'` and null. Its count consults only the file's specification, its partition and whether it has delete files, and no statistics.
So an export could avoid it only by hiding the partition field, or by a delete file for each such file. An imported file has its partition values nowhere else, and either way would take partition pruning or metadata counts from every reader. Neither was built. The manual lists the defect and a remedy.

**Test.** `test_count_of_an_inequality_omits_a_null_partition` in `testing/interop/test_reader_defects.py`, an expected failure.
