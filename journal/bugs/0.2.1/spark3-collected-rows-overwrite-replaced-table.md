# Collected rows overwrote a replaced table

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A write of collected rows erased those of another job's `REPLACE TABLE`, or of a table that had since taken the name.
- **Cause:** Collections were kept by directory and incarnation, so the new table had none.
- **Fix:** `CollectedReads` also keeps the name, and refuses rows that follow a collection of only its former table. The session's own creation or rename is exempt.
- **Cost:** After another job's replacement or `undrop`, unrelated local rows need a new collection or `read-version=none`.
- **Test:** `EarlierReadTest.refusesCollectedRowsOnlyIfAnotherSessionHasReplacedTheirTable`.
