# An expired table hid the one that `undrop` could restore

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** With two dropped tables of one name, `undrop` chose the later, expired one.
- **Cause.** Since 02e1f4e0, the entry of an expired table can remain.
- **Fix.** A name resolves to such an entry last. There is no cost.
- **Test.** `WarehouseCatalogTest.undropsARetainedTableAfterALaterOneOfItsNameHasExpired`
