# A tombstone with an unparsed key deleted nothing

Found by model-made tests of 7792c694.

- **Symptom.** With `StringConverter` for JSON keys and a `string` key column, each tombstone deleted the absent key `{"id":"a"}`, and the row `a` stayed.
- **Cause.** In `upsert` mode, any text was taken for the key's value.
- **Fix.** If the text has the form of a serialized key, the row must exist, or the record is invalid. Remembering that an earlier upsert's two keys differed was rejected, because a restarted task would then accept the tombstone.
- **Cost.** One lookup for a commit with such keys. A table whose keys really are JSON needs `HoistField$Key` to delete an absent one.
- **Test.** `RecordKeyTest.refusesATombstoneWithASerializedKeyUnlessARowHasThatText`.
