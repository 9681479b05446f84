# fix-kafka-absent-field-refused-behind-transforms

- **Found by:** A model-made review of the fix of `kafka-json-schema-absent-field-erases-value`.
- **Symptom:** An upsert that lacked a field of its schema was refused if any transform's setting contained `before`, or a transform renamed fields of the key. With `ValueToKey`, an absent field with a default failed the task.
- **Cause:** Those transforms counted as ones that move or copy fields of the value.
- **Fix:** Only a transform that changes the value counts, and `before` only decides whether an event's old image is checked. No cost.
- **Test:** `JsonConverterTest.keepsTheValueOfAnAbsentFieldBehindATransformThatCannotMoveIt`.
