# flink-upsert-erases-added-struct-member

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** An upsert set the struct members that its declaration or row type lacked, or that were added later, to null.
- **Cause:** A change replaced a struct as a whole.
- **Fix:** Change batches keep the members that their definition lacks. The sink also marks those that its SQL schema or row omits.
- **Cost:** None.
- **Test:** `ColumnListTest.keepsTheStructMembersThatAnUpsertLacks`.
