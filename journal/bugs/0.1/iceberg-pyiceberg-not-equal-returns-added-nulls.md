# pyiceberg's `!=` matches the nulls of an added column

- **Found by:** A model tester.
- **Symptom:** `score != 5` in pyiceberg 0.11 returns the rows of files from before `score` was added, but no null of a later file. An imported null partition matches too.
- **Cause:** For a column that a file lacks, pyiceberg evaluates `None != 5` in Python.
- **Fix:** None. In [the experiment](../../../experiments/reader-defects/try_catalog_changes.py), manifests that count all values as null changed nothing. An `initial-default` corrected the filter, but replaced the nulls in unfiltered reads. The result was right with `AND score IS NOT NULL`, and after `compact --all`.
- **Test:** `test_inequality_matches_no_null_of_an_added_column` in `testing/interop/test_reader_defects.py`, an expected failure.
