# Two catalogs confused which tables are the same

- **Found by:** A model developer, from a lead about symbolic links.
- **Symptom:** With one `s3://` location on two endpoints, a query of both tables returned the rows of one twice, and a `MERGE` from the copy into the original inserted nothing. Through a symbolic link, one query read two versions of a table, and the second of two branches with one batch id was dropped as a duplicate. The conflict checks through a link, which the lead suspected, already worked.
- **Cause:** These comparisons used the text of the location.
- **Fix:** Versions are unified by the real path, or by the URI and the catalog's endpoint settings. Conflict checks must also see one store behind two endpoints, so they compare the tables' ids and heads if the endpoints differ.
- **Cost:** A few reads for each such comparison. Catalogs that name one store by different endpoints may give a query two versions of a table.
- **Test:** `SharedWarehouseTest`.
