# A location named the table of another warehouse

- **Found by:** A model tester.
- **Symptom:** After a session had changed the `warehouse` of a catalog in use, `save` and `load` of a location in the new warehouse used the table of that name in the old one.
- **Cause:** The location was matched with the current settings, but Spark keeps an initialized catalog.
- **Fix:** `TablelogFormat` refuses the location unless the initialized catalog has its warehouse. Spark cannot initialize a catalog again, so the message asks for a new session or catalog name.
- **Test:** `FormatTest.refusesALocationInAWarehouseThatItsCatalogHasNotOpened`.
