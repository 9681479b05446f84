# `save` with `overwriteSchema` refused narrower types

- **Found by:** A model tester.
- **Symptom:** It refused a null literal, narrower nested types, a decimal with a smaller scale, and an `INT` for a `DOUBLE`. No release had it.
- **Cause:** [The check](spark-save-ignores-overwrite-schema.md) knew only the widenings of top-level columns.
- **Fix:** `CheckOverwriteSchema` accepts these types at any depth.
- **Test:** `WriteOptionsTest.acceptsOverwriteSchemaOnlyForNarrowerTypes`.
