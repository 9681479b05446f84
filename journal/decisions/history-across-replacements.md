# History across a replacement

## Problem

After `CREATE OR REPLACE TABLE` with one more column, time travel and `restore` failed, and `undrop` found nothing, although cleanup kept the old files for the retention. Model-made tests of 888fd929 found this.

## Options

| Option | Result |
|---|---|
| Make a replacement an alteration that drops every column and adds the new ones | Helps no table that an earlier release replaced. A restore would still be refused for its dropped columns, and running writers would add files of the old columns. Not built. |
| Restore as a drop and an undrop | Not atomic, and an undrop lets streams resume, although they would miss the replacement. Not built. |
| Restore the files into the current incarnation | Both incarnations number their fields from 1, so values would appear under other columns. Not built. |
| Restore as another replacement | Chosen. Its records are those of a replacement, and its data entry is that of an undrop, so cleanup and backup need no new case. |

The batch scopes already record which incarnations are one table, since format version 2 introduced replacements. So reading needs no stored change. `getSnapshotAt` itself crosses, because that is the time travel of every interface. The two callers that relied on its refusal, Spark's declared reads and its pinned replays, compare the incarnations.

## The field `restored_table`

A drop clears `import_locations`, and a create clears `original_incarnation`. The restored files need both.

| Feature | Rule | Test |
|---|---|---|
| Checkpoints, direct mode | Only existing header fields change. | the simulation |
| Conflicts | None with writes, as for a blind replacement. Another replacement or a changed policy refuses it. | `ReplacedHistoryTest` |
| Restore | Batches after the restored version count as undone, and stay duplicates. Another restore can undo this one. | `ReplacedHistoryTest`, `BackupModelTest` |
| Revert | Refused, as for any replacement. | `RevertTest` covers the shared check |
| The feed | Starts at the new incarnation. No stream resumes across it. | `ReplacedHistoryTest` |
| Iceberg export | Withdrawn by the drop. The table gets the UUID of the restored version. | none of its own |
| Cleanup | The entry is in `restore_sequences`, and is refused once its version has expired. The replaced table keeps its own retention. | `ReplacingRestoreTest`, seeded bugs `replacing-restore-*` |
| Erasure | Vectors keep their deletion times. Columns that were dropped before the restored version are due at once, as after an undrop. The policies cannot be weakened. | `PurgeTest` |
| `verify` | Unchanged. | `BackupModelTest`, `AdoptionTest` |
| `repair` | `DefinitionHistory` finds the definitions and imports up to the restored version. | `TableRepairTest` |
| Backup, promotion | Copied like any restore. A restored adopted table is refused like the original. | `BackupModelTest`, `AdoptionTest` |
| Migration | The source applies again through `original_incarnation`. A version before the adoption is refused. | `AdoptionTest` |
| Drop, rename | A plain drop ends the scope. The request names the rename count. | `ReplacedHistoryTest` for the drop |
| Schema and partition changes | The committer compares the definition with that of the restored version. | `ReplacedHistoryTest` |
| Imports | Their locations return, so a second import is refused. `--rewrite` cannot repeat an import that a restore had undone before the replacement. | `ReplacedHistoryTest` |
