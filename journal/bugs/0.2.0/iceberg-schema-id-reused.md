# One schema id denoted several schemas

Found by model-made tests of 6a28fa52.

- **Symptom.** Two loads of a busy table had different schemas under one id. Every load of `T:vN` used the id 0.
- **Cause.** A new schema got the next id of its export's history, and the snapshots of a busy table's loads stay out of that history.
- **Fix.** The id is the version that defined the schema, which all servers know. It exceeds every id that an earlier release assigned before that version, so stored exports stay in use. A hash of the schema lost, because 31 bits can collide.
- **Test.** `TableMetadataTest.usesEachSchemaIdForOneSchema`
