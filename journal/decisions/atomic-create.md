# Creating or replacing a table with its rows

## The problem

`CREATE TABLE AS SELECT` was a create followed by an append, and a replacement dropped the table first. A model-made review reproduced two
failures. A driver killed between the steps left an empty table, which a rerun with `IF NOT EXISTS` accepted. A failed replacement
dropped the new table, with a commit that another client had made to it in the meantime.

## Options

None was measured: each costs one log write, and they differ in correctness and in how much code must know about them.

| Option | Result |
|---|---|
| Write to a temporary name, and rename | A name is a key prefix, so a rename copies every file. |
| One new entry kind with a definition and files | Cleanup, the change feed, conflict checks, verification and the Iceberg export all test for drop, create and data entries. Each would need a fourth case, and a forgotten one would be silent. |
| An alter that may change anything, with a removal of all files | It keeps the history, but lists 5 million removals, and a running stream's blind appends would land under an unrelated schema. |
| Existing drop, create and data entries in one log object | A log object is already atomic. But the drop closes the lease that holds the new files. |
| The same, after a control record that exempts one lease from the drop | Chosen. Only the state transition knows the new record. |

The cost is that time travel by version can show the new table empty, and that a replacement ends the readable history, as a drop does.
The same expansion gave an atomic write with a schema change.

## Reruns

Batch keys carry the incarnation, and a replacement starts a new one. A key in the new incarnation fails when two nightly replacements
have run and the first is rerun. So the create entry takes the key with incarnation 0, which no drop resets. The data entry repeats the key in
the new incarnation, so the table's own lookups find it too.

## What the simulation found

The first check for an occupied location refused any object except the store's probe. Seed 10 wrote a wrong hint before the first create,
which the protocol allows, so hints no longer count.

Two seeds showed effects of a drop in runs that had replacements but no plain drops: a running job lost its lease, and a late upload waited for a full
sweep. The simulation already allowed both after a drop, and now counts a replacement as one.
