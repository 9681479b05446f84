# conn3-flink-key-by-other-column-loses-rows

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A DataStream job that keyed a changelog by a changing column lost rows, because an update's two images took different subtasks.
- **Cause:** The sink took every `keyBy` for one of the table's key, and omitted its check of origins.
- **Fix:** That check also applies after a keyed exchange, except before an aggregation in batch mode. `setAssumeOrderedChanges` omits it.
- **Cost:** The writers of such jobs hold a checkpoint's keys in their heap. A union of keyed streams fails if two of them change one key differently.
- **Test:** `ChangeOrderTest.failsIfAKeyByOfAnotherColumnSeparatesTheChangesOfAKey`.
