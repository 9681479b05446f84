# Rules for markers and sequence columns

## The problem

Model-made tests of 0.2.1 found five ways to lose or revive a row on a table with a sequence column: a marker blocked a live row, outlived a truncation, was missing after a SQL `DELETE`, or had expired; and two jobs that owned different columns made each other late.
None of them was reported. The decision for a key was spread over three classes of the sequencer's loop, which was about to be replaced.

The rules now are the package `sequencer.rules`, which does no I/O. `jobs.markers` stores markers for the sequencer, the planner and maintenance.

## Replacing a key's earlier markers

A delete at 2 of a row that was appended below its marker of 9 must leave the value 2.

| Option | Result |
|---|---|
| Keep the maximum | A reload of the deleted row is ignored. |
| The newest marker wins, by row id or version | No lookup is needed. But merged and purged marker files of 0.2.x have lost that order, so an old marker would pass for a new one. A digest file has no column left for it, and files do not expire in order. |
| **Remove the higher markers** | The format and the rule "the highest counts" stay. The sequencer has found those markers anyway. A statement must search for them. |

The search takes one unrecorded scan, and reads the pages of marker files that may have a deleted key with a higher value, and all digest files. Recording that scan would make a delete by another column conflict with every upsert.
The copy of a marker file has digests, because a file with keys lives for 13 days from its last write.

## Markers in a statement's rounds

Rewriting a task's markers whenever one of its rows changes would never fit into a statement's last round beside scattered upserts. So a round adds markers, and keeps those of rows that an upsert or a compaction took away.
That is exact if the statement deletes the new row too. If it does not, the key keeps a marker below its live row, which matters only if an overwrite or a revert later removes that row.
A first version kept them after any commit. A concurrent truncation was then followed by stale markers, so other commits that remove rows cause a rewrite, and so does an append below a marker.

## Sequence groups

| Option | Result |
|---|---|
| Every change has the table's sequence value, and the row keeps the highest | A group's job raises it, and makes the owner of the other columns late. |
| Groups' values in the key index | Every table would pay for a wider index entry. |
| **A group's values are read from the old row, and an upsert of only groups may omit the table's value** | Only tables with groups pay one more read of each old row's file. Such an upsert cannot show that it is newer than a delete, so it never passes a marker. |

A partial upsert is refused where its batch is built, against the writer's definition. So the wire format is unchanged, a running stream survives a new column, and a batch in a Flink checkpoint still commits. Clients of 0.2.1 are not refused.
In the Kafka sink that refusal fails the task, because `errors.tolerance=all` would otherwise skip every record. Debezium's placeholder is no omission.

## The insert bound

A field of the header would need answers for restores, truncations and replicas, and a feature. A property would make maintenance alter the table. A marker file has all those answers already, so the bound is one, with its value in its name.
The sequencer reads it without I/O. A worker of 0.2.1 lets it expire, which gives that release's behaviour.

A backfill's remedy is a table property, which all interfaces can set. The writer's `allow-ignored-changes` does not apply: an insert below the bound may be a valid new key, and ignoring it would lose the row.

## What a statement's markers cost

Successive `delete` commands on 5 million rows in 8 partitions, in a directory. Three alternating runs on 4 cores of a busy host; the figures are processor seconds with the JVM's start. 0.2.1 writes no markers.

| Condition | Deleted rows | Stored markers | 0.2.1 | With markers |
|---|---|---|---|---|
| `id = 77` | 1 | 0 | 1.9 to 2.3 | 2.3 to 2.4 |
| `part = 3` | 625,000 | 1 | 1.9 to 2.0 | 3.8 to 4.3 |
| `id % 2 = 0` | 2,500,000 | 625,000 | 2.8 | 9.4 to 10.9 |
| `id = 4001` | 1 | 3,125,000 | 2.2 to 2.5 | 2.6 to 3.1 |
| `tag = 't5'` | 19,000 | 3,125,000 | 2.7 to 3.0 | 4.4 to 5.2 |

Each task reads the overlapping markers once for every 2 million rows that it deletes. So deleting hundreds of millions of scattered keys from a table with as many markers is slow; that would need a shuffle by key.

The reproduction of the purge beside a column `_row_id` upserts without that column, which is now refused. A copy that passes `--allow-ignored-changes` gives the right result.

## Other features

| Feature | A statement's markers | The bound file | Sequence groups | Row counts |
|---|---|---|---|---|
| Checkpoints, `verify`, `repair`, cleanup, backup, promotion, drop, rename, direct mode | Ordinary files | The same | Part of the definition | In the log only |
| Conflicts | In the entry that removes the rows. A replaced marker file is a removal. | Written by the compaction that removes the markers; of two that replace it, one retries | A batch is checked against the current groups | Computed for each attempt |
| Restore | Restored, or removed | The same | Stay, as the key does | Unknown |
| Revert | Refused on a table with a key, as before. Without one they stay, and do not count beside the row. A commit that removed markers is refused. | Compactions change no row | Each group gets its former value | Unknown |
| Feed, Iceberg export | Hidden | Hidden | An ignored change gives no row | |
| Erasure | `purge` keeps digests, and waits for their expiry | It has no key, so it never expires and delays no purge | | Numbers only |
| Schema and partition changes | A concurrent change of the key restarts the statement | It belongs to one key and sequence column | A dropped column leaves its group; its sequence column cannot be dropped | |
| Earlier releases | Honour them, and write none | Ignore it | Cannot write: the feature `sequence-groups` | Keep them, and write none |
