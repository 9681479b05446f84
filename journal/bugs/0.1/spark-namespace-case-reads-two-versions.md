# One query read two versions of a table

- **Found by:** A model tester.
- **Symptom:** A query that named `tags` and `lake.DEFAULT.tags` counted different rows beside appends.
- **Cause:** Spark loads one version for each identifier, and the catalog ignores the namespace's case.
- **Fix:** `UnifyTableVersions` moves all names of a table to the newest loaded version. After `ADD JAR` the rule is absent, so the catalog accepts only `default`.
- **Test:** `CatalogTest.readsOneVersionUnderAllSpellingsOfTheNamespace`.
