# `JsonConverter` turns NaN into zero

Found by model-made tests of 0b923a3e.

- **Symptom.** NaN and both infinities were stored as 0.0.
- **Cause.** With schemas, the converter writes them as strings, and reads those as 0.0.
- **Fix.** The converted records are equal, so `JsonNumbers` compares the row with the serialized record that Connect retains, and such a record is invalid. Restoring the value would need to know what the transforms did.
- **Cost.** A scan of each record's bytes, and a second parse if it has such text.
- **Test.** `JsonConverterTest.refusesANonFiniteNumberThatTheConverterReadAsZero`.
