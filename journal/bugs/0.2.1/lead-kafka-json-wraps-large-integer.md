# `JsonConverter` wraps large integers

Found by model-made tests of 0b923a3e.

- **Symptom.** 18446744073709551615 was stored as -1 in a `decimal(38,0)`.
- **Cause.** Without a schema, the converter keeps the low 64 bits.
- **Fix.** A record is invalid if its row has the low bits of a larger integer in the serialized record. A `decimal` column accepts text instead. A first attempt refused every integer for a wide decimal, which broke valid input and missed other columns.
- **Cost.** A scan of each record's bytes. A transform that changes the wrapped value hides it.
- **Test.** `JsonConverterTest.refusesAnIntegerThatTheConverterWrapped`, `ConnectWorkerTest`.
