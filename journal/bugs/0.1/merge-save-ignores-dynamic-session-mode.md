# `save` ignored the dynamic overwrite mode of the session

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `format("tablelog").mode("overwrite").save(...)` of one partition deleted all others.
- **Cause:** Spark plans `save` as a truncation in either mode, and only the write's options narrowed it.
- **Fix:** `Overwrites` decides the scope from the command, its options and the session's mode. It recognizes `save` by its plan, which also works under Spark Connect. Making every truncation dynamic would have left old rows after `REPLACE TABLE` and in a stream's complete mode.
- **Test:** `WriteCombinationsTest`.
