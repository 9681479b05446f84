# Reverting one commit

## Problem

The only undo was `restore`, which also removes every other stream's later rows.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How are the commit's rows found? | The log gives the files that may hold them, and their row ids and update versions confirm each row. A missing row refuses the revert. | Removing the commit's files works only until the next compaction. Scanning the table costs its size. |
| Which lineage do returning rows have? | Their former id and update version, as in a restore. The commit before can then be reverted next. | With a new update version, they would look changed to that second revert. |
| What makes a rerun safe? | The batch `tablelog.revert`, with the version as its number. | A caller's batch id would let two reverts of one delete add its rows twice. |
| What does it read for conflicts? | Nothing, if the commit wrote a row: each conflicting commit replaces that row's file. Otherwise the whole table, to detect a concurrent restore. | Reading the whole table always would conflict with every append. |
| Tables with a primary key | Appends, and upserts without deletes. | Other removed rows need a search for their keys and markers, which is not built. |

The first version read the whole table only if the commit had added no row. That is wrong for the revert of a restore: its rows are older than itself, so a concurrent restore can keep their files and bring back the removed rows too.
`RevertTest.detectsConcurrentRestoreWhileRevertingARestore` fails under that rule.

## Pinning the previous version

A lease pinned only the head, so the first version checked the retention before each commit. A purge could then report completion between that check and the commit, after which the erased rows returned.

| Option | Result |
|---|---|
| The commit requires the version to be retained | Not built. The rows stay out of the table, but a purge reports completion while a paused revert holds a copy of them. |
| Opening a lease on an earlier version | Not built. It changes `pinned_version`, which is in `state_digest`, and so stops the readers of earlier releases. |
| A renewal extends the pin, in a field of its own | Chosen. It needs only a writer feature, and a revert that is refused for changed rows never adds it. The job checks the retention once, after the pin. |

A model-made review found two more faults, which `RevertTest` now covers. A primary key that was declared during a revert could get a second row, so the commit now requires its definition.
The marker of a deleted, absent key survived the revert of its batch, which is now refused.

## Measurements

One run of each on the command line, with the JVM's start, on three cores of a busy host. The table had 5 million rows, and was fully compacted after the commits. Afterwards its rows had the same hash as before the three changes.

| Reverted commit | Seconds |
|---|---|
| Append of 10 rows | 1.0 |
| Update of 3 million rows | 12.1 |
| Merge of 50,000 rows | 2.6 |
| Update of 10 rows | 1.6 |

It runs in one process, and reads the log from the reverted version to the head. Delta and Iceberg have no such operation to compare with.
