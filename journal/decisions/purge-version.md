# What a complete purge means

## Problem

`purge --where P` claimed that the deleted rows matching P were erased. The log does not record which rows a commit changed, so the purge inferred that from statistics, which redaction removes. Each error of that inference
either [kept a value](../bugs/0.1/cleanup-purge-where-keeps-earlier-row-version.md) or [never completed](../bugs/0.1/cleanup-purge-where-incomplete-after-repeated-updates.md), and two pairs of logs that needed different answers looked alike.
For dropped columns, the purge trusted the text of a compaction's operation, which any program can set.

## Decision

A purge has a version, and is complete when everything deleted up to it is erased. The filter only orders the rewrite. A rerun names the first run's version, so later changes do not count.

`DeletedValueSearch` reads the log forward from that version. A deletion vector is *later* if its file had none before a commit after the version, and that commit was no restore and began after the version. Every other vector may hide an earlier
deletion, so its file must leave the table and erasure must pass that removal. This needs only hashes, counts and closed leases, which redaction keeps. For dropped columns, the footer of each live or removed file decides.

| Option | Why it lost |
|---|---|
| Wait for the newest erasable log object | [Any compaction moves it](../bugs/0.1/cleanup-purge-never-complete.md). |
| Record each purge in the log, and let a rerun continue the last one | It needs a format feature, and a rerun and a new request look alike. |
| Trust that the first run has rewritten every file of its version | A busy partition, a kill or a restore makes that false. |
| Compare a vector's oldest deletion time with the version's timestamp | A wrong clock would then give a wrong `complete`. |

## Cost

A filtered purge now rewrites every file with deleted rows. On a table with dropped columns, it reads one footer for each file that was removed since the last delete within the retention; compaction no longer reads its inputs' footers twice.
Neither cost was measured on a large table. `RowVersionSearch`, `FilteredSteps` and `SharedVectors` are gone.

## Dropped columns in maintenance

A file's deadline counts from the oldest drop of a field that its footer has. The added version cannot decide: a column that was added and dropped again would rewrite files that never had it, and a late writer's file would be missed.
No log field records which files were examined, so each worker process reads every footer once. A step reads at most 4,096, of random partitions, so that neither compaction nor a partition waits for the others.
