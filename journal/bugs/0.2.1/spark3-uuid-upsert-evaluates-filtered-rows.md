# The check of an upsert evaluated rows that its filter excludes

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After a collection, an upsert of local rows with a `uuid` column failed in the cast of an excluded key, or conflicted with a commit of that key.
- **Cause:** To get deterministic keys, the check removed all final filters of a nondeterministic query.
- **Fix:** It removes no filters, because an upsert [compares the keys that its tasks wrote](spark-upsert-of-random-keys-refused.md).
- **Test:** `EarlierReadTest.appliesTheDeterministicFiltersOfAnUpsertWithRandomValues`.
