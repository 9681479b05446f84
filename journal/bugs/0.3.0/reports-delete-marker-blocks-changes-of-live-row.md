# An old marker blocked the changes of a live row

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** A key was deleted at 9, and appended with 1. An upsert or a delete with 2 then had no effect.
- **Cause:** A change was compared with the maximum over the key's rows and markers.
- **Fix:** `KeyStates` consults a marker only while the key has no row. A delete then removes the key's higher markers, or the old one would return.
- **Test:** `StatementMarkerTest.appliesChangesToARowBelowItsKeysMarker`, and `KeyedModelTest`.
