# A drop that lost to a replacement reported an absent table

- **Found by:** A model-made history check of cb78466b.
- **Symptom:** `drop` or `rename` said that the table did not exist, although the name always had one. `DROP TABLE IF EXISTS` would succeed and leave the table.
- **Cause:** [An earlier fix](catalog-concurrent-drop-fails-if-exists.md) took every new incarnation for a drop and a creation. That was a regression.
- **Fix:** If the directory has a table, the call throws `TableDroppedException`, as in 0.2.0. Repeating the request was rejected: a copy whose response was lost may have dropped the predecessor, and the repetition would drop a second table.
- **Cost:** `DROP TABLE IF EXISTS` fails if another job drops and creates the table during it.
- **Test:** `ConcurrentNameChangeTest.refusesADropThatLosesToAReplacement`.
