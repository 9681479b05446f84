# Delete markers and `purge`

A marker holds a deleted key, so `purge` removed every marker of the table. One user's erasure then let late upserts revive all recently deleted rows, that user's included.

| Option, compared by reasoning | Outcome |
|---|---|
| Keep the markers | The purge would be incomplete for three weeks. |
| Keep only the highest purged sequence value, and refuse inserts below it | Streams are seconds out of order, so each purge would fail running streams. With a version counter for each key, it would refuse every insert. |
| The same for each of 65,536 hash buckets | A few thousand markers still refuse most batches. A hash that is wide enough to avoid that identifies the key. |
| Store only digests from the start | Digests have no partition or bounds, so every sequencer would need all markers. |
| **Replace keys with 63-bit digests in the purge** | Chosen. No upsert's result changes. A digest confirms a guessed key, but expires with its marker, within the erasure deadline. |

The purge also took a merge of old marker files for a later deletion, and so could have reported completion too early. `DeletedValueSearch` now follows such merges.

`UpsertCommandTest` searches all stored bytes for the purged key, and `KeyedModelTest` keeps its model's markers through purges.
