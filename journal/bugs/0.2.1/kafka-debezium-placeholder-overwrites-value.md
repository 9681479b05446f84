# Some forms of Debezium's placeholder overwrote values

Found by model-made tests of 0b923a3e.

- **Symptom.** An update of another column replaced a large `hstore` or text with the placeholder.
- **Cause.** The sink knew neither the JSON form of an `hstore`, nor the prefix `hex:`, nor Base64 for bytes without a schema.
- **Fix.** `Placeholder` recognizes them.
- **Cost.** None.
- **Test.** `IncompleteEventTest.keepsTheValueForEachFormOfThePlaceholder`.
