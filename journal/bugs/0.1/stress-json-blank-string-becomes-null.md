# A blank JSON string was stored as null

Model-made directed tests of 9b1592aa found it.

**Symptom.** `{"amount":""}` stored a null in a number column.

**Cause.** The rule for empty CSV fields applied to all text.

**Fix.** `JsonValues` refuses it, as Parquet input does. A blank CSV field stays null, because exporters that quote every field write a null as `""`.

**Test.** `InputRowsTest.readsBlankStringAsNullOnlyFromCsv`.
