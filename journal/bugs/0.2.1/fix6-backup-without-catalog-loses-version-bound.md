# A backup that could not read the catalog stored a version bound of 0

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** Later copies kept that bound, so the promoted table accepted a version of an earlier table of its name.
- **Cause.** A denial yielded an empty catalog.
- **Fix.** The bound stays absent, and each copy tries to read it. If no copy may read the catalog, the promoted table has none.
- **Test.** `PromotedTableTest.readsTheVersionBoundAfterACopyThatCouldNotReadTheCatalog`
