# A table that was renamed and renamed back lost its name's version bound

- **Found by** a model-made test of the fixes to the catalog.
- **Symptom.** After `rename users interim` and `rename interim users`, `changes users --from N` accepted a version of an earlier table of that name, and omitted rows.
- **Cause.** The successor's entry held the only copy of the bound. A rename merged it into `former_name_version`, which only other directories inherit.
- **Fix.** The entry also stores each inherited bound with its name (`inherited_bounds`). Inheriting its own `former_name_version` instead would refuse the table's own versions.
- **Cost.** One new field, which 0.2.0 keeps and ignores. It holds the last 8 names that had an earlier table.
- **Test.** `ReturningNameTest`
