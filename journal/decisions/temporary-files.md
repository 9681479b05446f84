# Temporary files of killed processes

A killed writer left Parquet files with users' rows in its temporary directory for good, where neither cleanup nor erasure could reach them.
A search of the product's code found these places:

| Files | Before | Now |
|---|---|---|
| Row groups of large files, in Java, Flink and Spark | Left behind | Scratch directory |
| Runs of the external sort | Left behind | Scratch directory |
| The driver's copy of a large merge source | Left behind | Scratch directory |
| Position deletes of the Iceberg export | Left behind | Scratch directory |
| DuckDB's spills, downloads and output | Deleted by the next engine, unless it had the same process id | Scratch directory |
| Scattered rows that wait for encoding | Did not exist | Unlinked when opened |
| File descriptions during checkpoint recovery | Unlinked when opened | The same |
| Staged objects of a local warehouse | Deleted by a new process after a day | The same |

Unlinking a file as soon as it is open is the only method that leaves nothing. But DuckDB, the sort's reader and a file upload all open files by
name, and a writer would need a descriptor for each partition. A child process that deletes the directory when its parent's pipe closes would die with
the container, and a library should not start one.

So all owners share one mechanism, `ScratchDirectory`, which is a directory with a file lock. The engine's version of it had a flaw: it skipped
directories with its own process id, because closing any descriptor of a file releases the process's lock on it, and every run of a container has the
same id. The name now includes the process's start time. Spark's own local directory belongs to one process, so tasks use its parent.

The files of a killed process therefore stay until the next writer starts on that machine. `KilledWriterTest` kills a real process, and also checks
that a running writer's files are kept.
