# A placeholder for an absent row became null

Found by model-made tests of 0b923a3e.

- **Symptom.** A new sink on a compacted topic, and a flattened update of the key, stored null for a large value.
- **Cause.** A placeholder became an omitted column, and only the event showed whether its key was new.
- **Fix.** The sink looks up the keys of placeholders, and such a record is invalid if the row is absent. A flag in the change batch would be atomic, but would fail the whole batch instead of reporting one record. So another writer's delete between the lookup and the commit still gives a null.
- **Cost.** One uncached lookup for each commit with placeholders, which reads the key columns of all files that their bounds allow. A full replica identity avoids it. The further decoding steps also slow plain upserts: 500,000 small records took 23 s instead of 13 to 18 s, in two noisy runs with the first-tier compiler only.
- **Test.** `IncompleteEventTest.refusesAPlaceholderForARowThatTheTableLacks`.
