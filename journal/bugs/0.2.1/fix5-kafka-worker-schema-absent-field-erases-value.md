# fix5-kafka-worker-schema-absent-field-erases-value

- **Found by:** Model-made tests of 11640130.
- **Symptom:** With `schema.content` in the worker's configuration, a member outside the schema made absent fields erase stored values. A regression.
- **Cause:** Any such member made the JSON count as a wrapper.
- **Fix:** Part of [the original one](conn3-kafka-wrapped-json-null-keeps-value.md).
- **Test:** `JsonConverterTest.appliesANullOfAConverterWithAnotherJsonWrapper`.
