# An inaccessible warehouse failed a committed write to another

- **Found by:** A model tester.
- **Symptom:** An `INSERT` committed and then threw, if the directory of another catalog had become inaccessible. No release had it.
- **Cause:** The search for [catalogs on the same warehouse](spark-second-catalog-misses-own-commit.md) resolved every directory after each commit.
- **Fix:** A warehouse resolves its own directory when it opens a table.
- **Test:** `SharedWarehouseTest.commitsAlthoughTheWarehouseOfAnotherCatalogIsInaccessible`.
