# `migrate` failed with a `ClassCastException` on equality deletes

- **Found by:** Model-made tests of 0b923a3e, on duckdb-iceberg's five `equality_delete_nested_field` tables.
- **Symptom:** The command exited with 1 and the text of a failed cast, instead of the refusal that names the remedy.
- **Cause:** Their manifests store `equality_ids` as longs, and Iceberg's library casts them to integers. The nested field was a wrong guess.
- **Fix:** `ManifestScan` does not read that column of a delete manifest. All five tables now get the refusal of equality deletes.
- **Test:** `ConversionTest.refusesEqualityDeletesWhoseManifestStoresFieldIdsAsLongs`.
