# pyiceberg counts a null partition for an inequality (open)

Model-made tests of 0b923a3e found it.

**Symptom.** With pyiceberg 0.11, `scan("s != 'a'").count()` includes the rows of a null partition of `s`, which `to_arrow()` omits.

**Cause.** The count takes a file's row count if its partition satisfies the filter, and pyiceberg takes null to differ from `'a'`.

**Fix.** None; no change of the export has been tried. The manual lists the defect and a remedy.

**Test.** `test_count_of_an_inequality_omits_a_null_partition` in `testing/interop/test_reader_defects.py`, an expected failure.
