# Spark's `starting-timestamp` could belong to another table

- **Found by:** Model-made tests and reviews of 0b923a3e.
- **Symptom:** After two tables were swapped, a time from the former one silently started in the new one. A time before an undrop failed with "was created in version".
- **Cause:** The time was resolved by time travel in the current incarnation.
- **Fix:** If another directory has had the name, a time before the table's creation or last rename is refused. The catalog does not record when the other table had the name, so only 1970 and `starting-version=0` start earlier. A time before an undrop is found in the history.
- **Test:** `StreamStartTest.refusesATimeAtWhichAnotherTableMayHaveHadTheName` and `startsAtATimeBeforeAnUndrop`.
