# An empty overwrite kept rows

- **Found by:** A model tester.
- **Symptom:** An overwrite without rows that read its cached table succeeded, and left rows that had been appended since.
- **Cause:** It had nothing to remove in the cached version, and so skipped its commit.
- **Fix:** A write that read an older version than its target always commits, so the log validates it. That can add an empty version.
- **Test:** `CachedTableTest.refusesEmptyOverwriteFromRowsOfCachedVersion`.
