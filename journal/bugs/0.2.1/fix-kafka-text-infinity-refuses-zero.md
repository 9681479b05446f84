# The text "Infinity" made a renamed 0.0 invalid

Found by model-made tests of d0f19383, which caused it.

- **Symptom.** `{"title": "Infinity", "cost": 0.0}` behind a transform that renames `cost` failed the task with "has NaN or an infinity".
- **Cause.** `JsonNumbers` took every such string for a number that the converter had read as 0.0, and a renamed 0.0 could be that number.
- **Fix.** It follows the record's schema, and counts the text only in a floating-point field. A record without a schema has none. If a struct's schema is not in the record, all such text still counts.
- **Cost.** The second parse of a record with such text builds a tree.
- **Test.** `JsonConverterTest.storesARenamedZeroBesideNonFiniteText`, and `refusesARenamedNonFiniteNumber` for the refusals that remain.
