# lead-flink-declaration-without-key-doubles-keys

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A declaration without `PRIMARY KEY` appended a second row for a key of a keyed table.
- **Cause:** The default of `upsert`, and with it the check of the key, came from the declaration.
- **Fix:** The key is checked unless the declaration has `'upsert' = 'false'`.
- **Cost:** Such a declaration is refused until it has the key or that option.
- **Test:** `ColumnListTest.refusesADeclarationWithoutTheKeyUnlessItAppends`.
