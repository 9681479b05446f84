# `replaceWhere` discarded the PARTITION clause in a dynamic session

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `INSERT OVERWRITE t WITH ('replaceWhere' = ...) PARTITION (day = 1)` deleted matching rows of every day. So did `overwritePartitions()` with that option.
- **Cause:** Spark plans both as a dynamic overwrite without a condition, and the option replaced any dynamic overwrite.
- **Fix:** The parsed statement is refused, as it is in a static session, and so is `overwritePartitions()`. Refusing every dynamic overwrite with the option would have broken `insertInto` in a dynamic session, which still works.
- **Test:** `WriteCombinationsTest`.
