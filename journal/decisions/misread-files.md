# Files that Iceberg's Java reader misreads

Iceberg's Spark reader missed rows of files with [milliseconds](../bugs/0.1/iceberg-spark-misses-imported-millisecond-timestamps.md), [NaN](../bugs/0.1/iceberg-spark-misses-imported-nan.md) or
[-0.0](../bugs/0.1/iceberg-spark-misses-negative-zero.md), and [joined two-level lists](../bugs/0.1/iceberg-spark-joins-imported-two-level-lists.md), all with default settings. A server plan's residual avoids the first three.
`FileProfile` now finds all four, for import and for the catalog.

## Import

Import refuses such a file by default. `--rewrite` adds the copies in the import's own entry. A compaction after the import lost, because a crash or time travel would expose the originals.
Only the committer checks an import's paths, so the entry needs no format feature, and a server of an earlier release refuses it.

`x = -0.0` also misses a dictionary with only `0.0`. That is not a defect of the profile, because it would refuse nearly every file with a zero.

## Files that are already in a table

The log records neither a file's profile nor the release that wrote it.

| Option | Judgement |
|---|---|
| Select server planning for every table with an import or a floating-point column | It needs no read. But it cannot find two-level lists, and a server plan has no `_last_updated_sequence_number`, and fails for time travel by a renamed column. We also expected Trino to fail on planned delete files, which was wrong: Trino 483 ignores the setting. |
| Record the profile as a file attribute | It needs a format feature, and says nothing about existing files. |
| Read every candidate file | A first load would read 5 million footers, and the floating-point columns of an import. |
| Keep the findings in a server's memory | Each restart would scan the index before its first load. |
| Read a bounded sample when a manifest is written, and store the finding with it | Chosen. Removals, restores and time travel then need no code. It is complete up to 10,000 files and 4 GiB. |

Milliseconds and list layouts are properties of a writer, so one footer for each manifest finds them in most larger imports. A rare NaN can escape the sample, so a skipped imported file selects server planning too.
`--in-place` also sets a table property, which refuses the clients that lack server planning at any size. A `-0.0` that an earlier release wrote to a large table can still escape, unless an operator sets that property. The cost of the sample at 5 million files was not measured.

On the simulator's `s3-standard` profile, the first load of 9,000 imported files took 11.6 s, against 0.7 s with 6a28fa52, in one run each. After a restart, a load that followed the deletion of 10 of 50 partitions
took 12.3 s against 0.3 s, because each rewritten manifest read all of its files again. An export now keeps its predecessor's finding, and reads only the files that the log has added since, unless that finding is a misread file.

Only clients that send Iceberg's Java `X-Client-Version` are restricted, so the refusal no longer breaks pyiceberg, which was the reason against it.
