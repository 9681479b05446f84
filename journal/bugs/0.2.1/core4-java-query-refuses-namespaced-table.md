# A Java query refused a table in a namespace

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** Without file access, `DataEngine.runQuery` refused `sales.orders`, and any view of it, as a file.
- **Cause:** The check for files ran before the catalog's names were resolved, and a qualified name looks like a file.
- **Fix:** That check runs after the resolution, which reads no file. The other rules still run first.
- **Cost:** One more pass over the syntax tree.
- **Test:** `UserSqlTest.readsQualifiedTablesAndTheirViewsWithoutFileAccess`, which also requires the refusal of `orders.csv`.
