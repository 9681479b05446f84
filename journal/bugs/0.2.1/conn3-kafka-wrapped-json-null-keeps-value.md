# conn3-kafka-wrapped-json-null-keeps-value

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** With Apicurio's JSON converter, an explicit null of an upsert kept the stored value. The fix of `kafka-json-schema-absent-field-erases-value` caused it.
- **Cause:** The sink took the converter's wrapper for the row, so every field seemed absent.
- **Fix:** Without `JsonConverter`'s schema, the sink uses the JSON object, or its member outside the row, that has most of the row's fields. If none has any, the converter's nulls apply. No cost.
- **Test:** `JsonConverterTest.appliesANullOfAConverterWithAnotherJsonWrapper`.
