# A server plan made `_last_updated_sequence_number` null

- **Found by:** A model-made test with Spark and Iceberg 1.12.
- **Symptom:** On `/iceberg-v3`, the column was null in rows that do not store it, so a filter on it missed changed rows. The catalog selects server planning for some imported tables, whatever the reader's setting.
- **Cause:** The reader takes the value from the file's sequence number, for which the REST protocol's tasks have no field.
- **Fix:** A plan that selects the column gets 406.
- **Test:** `IcebergCatalogTest.refusesAPlanThatSelectsTheVersionOfTheLastUpdate`, and `testing/interop/test_snapshots.py`.
