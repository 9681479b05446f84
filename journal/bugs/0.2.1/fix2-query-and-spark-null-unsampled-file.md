# `query` and Spark returned nulls for an unsampled file without field ids

- **Found by:** Model-made tests of the fixes after 0b923a3e.
- **Symptom:** After `migrate --inspect-sample`, both returned null for every column of such a file, where the manual promises an error.
- **Cause:** [The check](../open/migration-unsampled-file.md) was in only one of the three readers.
- **Fix:** All call `FileRules.checkFieldIds`, on the footer that they have read anyway.
- **Test:** `LocalFileTest` and `UnsampledFileTest`.
