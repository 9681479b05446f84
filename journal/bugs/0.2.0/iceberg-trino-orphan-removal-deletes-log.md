# Trino's removal of orphan files deleted the log

Found by model-made tests of 6a28fa52.

- **Symptom.** With credentials that may delete, `ALTER TABLE t EXECUTE remove_orphan_files` deleted the log, the checkpoints and the deletion vectors.
- **Cause.** The exported `location` was the table's root. Trino deletes whatever Iceberg's metadata does not name there. It commits nothing, and ignores `gc.enabled`.
- **Fix.** The location is the prefix `empty/`. The UUID still derives from the root. `write.metadata.path` is unwritable, like `write.data.path`, because a refused command would otherwise leave manifests and statistics in a prefix that cleanup does not list.
- **Standalone exports.** Their location was always `iceberg/`, which holds no object of Tablelog's table.
- **Test.** `TableMetadataTest.exportsALocationWithoutObjects` and `keepsTheUuidsOfEarlierReleases`
