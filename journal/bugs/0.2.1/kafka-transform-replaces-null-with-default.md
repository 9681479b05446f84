# A transform replaced a null with its default

Found by model-made tests of 7792c694.

- **Symptom.** With the guide's converter settings and `ReplaceField`, a null `status` was stored as `'new'`. An Avro converter did the same.
- **Cause.** Transforms have their own `replace.null.with.default`, and the check covered only `JsonConverter`.
- **Fix.** It covers every converter, and each transform that copies fields and lacks that setting. For JSON, the serialized record shows whether there was such a null, also after `TimestampConverter` has removed the default from the schema. For other formats, the task fails at a value that equals its default, so it misses that one case.
- **Cost.** Behind such a transform, a JSON record whose schema has a default is parsed twice.
- **Test.** `JsonConverterTest.refusesANullThatATransformReplacesWithItsDefault` and `refusesADefaultUntilAnotherConverterIsDeclared`.
