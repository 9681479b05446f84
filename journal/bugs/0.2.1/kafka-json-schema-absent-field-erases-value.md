# A field that only the record's schema had erased the stored value

Found by model-made tests of 7792c694.

- **Symptom.** An upsert whose JSON schema had `city`, and whose payload lacked it, set `city` to null.
- **Cause.** `JsonConverter` delivers null for such a field.
- **Fix.** `AbsentFields` compares a struct that has a null with the serialized record, and omits the absent fields. If a transform may have moved them, the record is invalid.
- **Cost.** In `upsert` mode, a JSON record with a schema and a null is parsed twice. A producer that omits nulls must send them to clear a value.
- **Test.** `JsonConverterTest.keepsTheValueOfAFieldThatOnlyTheSchemaHas` and `refusesANullThatMayBeARenamedAbsentField`.
