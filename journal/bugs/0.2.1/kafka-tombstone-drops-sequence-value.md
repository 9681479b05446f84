# A tombstone lost its sequence value

Found by model-made tests of 0b923a3e.

- **Symptom.** Every tombstone was invalid on a table with a sequence column.
- **Cause.** Only the key's columns were converted.
- **Fix.** The sequence column is converted too.
- **Cost.** None.
- **Test.** `RecordTest.deletesByATombstoneWithASequenceValue`.
