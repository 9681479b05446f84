# lead-kafka-json-payload-contradicts-schema

- **Found by:** A model-made review, and reproduced with Connect's converter.
- **Symptom:** Under a schema, `"12"` became 0, `1.5` became 1, `300` in an `int8` became 44, `"true"` became false, and a number in a string became null. A tombstone with the key `"7"` deleted row 0. A field that the schema lacked was dropped.
- **Cause:** `JsonConverter` reads a node with the accessor of the schema's type, and does not check the node's type.
- **Fix:** `PayloadTypes` compares the serialized payload with its schema, and makes the record invalid if the field may be in the row. A field outside the schema counts only if the table has its name, because a schema may be a deliberate projection.
- **Cost:** Each JSON record with a schema is parsed once more, and a Debezium update twice. That was not measured. A `schema.content` in the worker's configuration is not visible to the sink.
- **Test:** `JsonConverterTest.refusesAPayloadThatContradictsItsSchema` and the three tests after it.
