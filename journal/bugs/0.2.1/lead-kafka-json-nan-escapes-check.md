# A NaN that was renamed, cast or under `before` became 0.0

Found by a model's review of the fix for `lead-kafka-json-nan-becomes-zero`.

- **Symptom.** The sink stored a zero for NaN if a transform renamed its field to a name that occurred anywhere in the record, or cast it, or if it was in a struct column named `before`.
- **Cause.** `JsonNumbers` inferred transforms from the record's names, compared only floating-point values, and took every `before` for Debezium's old image.
- **Fix.** The connector's configuration decides. Unless all transforms are known to keep names, any zero of a record with such a number is invalid. The comparison covers a cast to a number or to text. Only an event with a new image, in `debezium` mode or behind `ExtractNewRecordState`, has its old one exempt.
- **Cost.** A connector that both drops the NaN's field and renames another refuses a row with a zero.
- **Test.** `JsonConverterTest.refusesANonFiniteNumberUnlessATransformDropsIt`, `refusesANonFiniteNumberThatATransformCasts` and `refusesANonFiniteNumberInAColumnNamedBefore`.
