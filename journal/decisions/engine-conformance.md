# One set of rules for what a table may hold

## The problem

A model-made review found tables that one engine wrote and another could not read, or read differently. Spark stored `string(X'FF')`, after
which DuckDB failed on the file. Import accepted Brotli, which Spark cannot decode. Each writer had its own checks, and each engine's
tests read only what that engine had written.

## Where to check

| Option | Judgement |
|---|---|
| In each writer's row conversion | This was the state of things: three copies, and none for import. |
| A decorator of parquet-java's `RecordConsumer` | It serves Spark and Flink, but neither DuckDB nor import. Not built. |
| On each finished file, column by column | Chosen. One implementation serves all five paths, and the footer answers most questions. |

The price is that an error names the column and value but no row, and that distinct strings are decoded once more. On one thread of a busy
host, for 2 million rows of a `bigint`, a string and a timestamp written with parquet-java's example writer (processor time, three runs after a warm-up):

| Strings | File | Writing | Rules | Verifying all checksums |
|---|---|---|---|---|
| Distinct UUIDs | 47 MB | 2,039 to 2,120 ms | 309 to 397 ms | 51 to 53 ms |
| 1,000 distinct tags | 8 MB | 955 to 1,240 ms | 1 to 2 ms | 8 to 10 ms |

The second case reads only dictionary pages. Import now transfers string columns, where it used to read footers alone. An unreadable
file blocks deletes and compaction in its partition, so we accepted that.

DuckDB 2.0.0 has no option to verify page checksums, so the row engine verifies whole files before DuckDB opens them. A query of one
column therefore reads all columns of a file that Spark wrote. DuckDB's own files have no checksums, and cost one page header per chunk.

## What the suite found

| Finding | Fix |
|---|---|
| Spark's reader replaced a column named `_tmp_metadata_row_index` with row positions. | Request it in upper case, without case sensitivity. |
| Spark's `UPDATE` stored 6 in a column named `__row_operation`. | The name is reserved. |
| DuckDB cannot write a member named `__duckdb_field_id`. | The same. |
| DuckDB or Iceberg fails on three legacy layouts of lists and maps. | Import refuses them. |

`max(price)` returned NaN because of our own `can_have_nan` option: DuckDB answers `max` from statistics. Removing the option alone would
have lost NaN rows in filters, and `min` of 0.0 and 1.0 was -0.0 with or without it, because writers widen a zero bound. We now hide a floating-point
column's bounds unless the file counts no NaN and neither bound is zero. Disabling DuckDB's statistics propagation would affect every column.

One wrong guess: imported lists of structs were null in Iceberg, and we blamed legacy layouts until the standard layout failed too.
`IcebergGenerics` ignores the name mapping and matches columns by position. The suite now reads as Iceberg's connectors do.

Iceberg matches imported names by exact case, so the export lists three spellings. At first it did so at every depth, but Iceberg indexes each
combination along a path, which is exponential. Only top-level columns have them now, and import refuses other spellings.

One long run of the generated queries, with 79 further seeds and 2370 queries, found no disagreement.

## Files without their table's metadata

pyiceberg has its own file name pattern, and delta-rs names itself in the footer. Delta on Spark shares Spark's pattern and footer, but draws
a UUID for each file and writes no `_SUCCESS`. Import refuses that combination from two files on. A single file is accepted, because
a copy of one Spark file looks the same and is far more common.
