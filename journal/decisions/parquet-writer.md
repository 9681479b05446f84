# One Parquet reader and writer

## The problem

Row changes need a reader that returns positions, fetches byte ranges and reads single pages. DuckDB's JDBC build cannot reach S3, and the file
reader of parquet-java needs Hadoop classes. Writing had three implementations. DuckDB's took about 70 ms of processor time for 200 Java rows,
and 13 to 15 s for 5 million CSV rows once Java parsed them. The connectors wrote each file to disk, and read it again to check it.

## Library or own page loops

The first plan was to call parquet-java's column writers and readers directly, as Iceberg does. But the Flink sink should reach twice Iceberg's
rate, which the same encoder cannot give. So both designs were built on the same vectors, and `experiments/parquet/run EncodingTimings`
alternates them. The library is tuned: no record assembly, no size statistics, rare page size checks, and the same pooled compressor.

These are milliseconds of one thread's processor time: the median and range of seven runs after five warm-up runs, at a load average of 60.
A large file has 983,040 rows of six columns, and 24.3 MB with either writer.

| Case | Own loops | parquet-java 1.18 | Ratio |
|---|---|---|---|
| Write a large file | 460 (409 to 540) | 859 (774 to 943) | 1.9 |
| Write 1,000 files of 200 rows | 371 (315 to 451) | 1,410 (1,298 to 1,480) | 3.8 |
| Read the key column | 27 (24 to 28) | 70 (59 to 83) | 2.6 |
| Read all columns | 209 (154 to 229) | 440 (361 to 508) | 2.1 |

The library's reader used its own Zstandard codec and did not verify checksums; ours did.

So Tablelog has its own loops for the plain, dictionary and run-length encodings, which work on whole arrays. The library still supplies the
Thrift structures and every other encoding. `RoundTripTest` passes seeded rows of all types through parquet-java and through DuckDB, in both directions.

The roofline of writing is compression. Zstandard alone takes 261 ms of the 460 at level 1. Level 3, which all three writers had used, takes 400 ms
and was expected to be smaller, but gave 25.3 MB instead of 24.3 MB on these pages. One data set does not show that for all data.

Nested values pass through Java lists and maps. Copying their levels would be faster, but a struct member that was added later has no levels to copy.

## Whole jobs

Three alternating runs of each version on three cores, at a load average of 60 to 120. Each cell has elapsed seconds, and then processor seconds.

| Job | Previous release | Now |
|---|---|---|
| Append 5 million CSV rows | 7.4, 7.3, 6.7; 16.3, 16.3, 16.2 | 7.8, 7.5, 6.1; 15.3, 13.8, 13.5 |
| Appends 301 to 600, of 200 rows each | 13.6, 21.5, 15.7; 18.6, 22.5, 21.1 | 7.4, 6.1, 9.4; 6.2, 5.6, 6.5 |
| Append 4 million Java rows | 25.0, 23.6, 21.5; 38.5, 36.4, 33.1 | 4.9, 4.4, 5.6; 6.7, 5.3, 6.7 |
| Ten aggregates of two columns | 1.2, 1.2, 1.1; 2.6, 2.7, 2.5 | 1.3, 1.3, 2.1; 2.8, 2.8, 3.1 |

| Change | Its own gain |
|---|---|
| The writer instead of DuckDB's appender | CSV from the 13 to 15 s of [text-input.md](text-input.md), on a similar file, to 7.6 and 7.7 s. Java rows from 24.2 to 10.5 s. |
| The parallel collector for `tablelog append` | CSV from 7.6 and 7.7 s to 6.1 and 6.1 s, and from 17.8 to 14.2 s of processor time |
| No conversion of Java values that already have the column's class | Java rows from 9.1 and 10.5 s to about 4.9 s |

The thread that encodes CSV rows now has 13% of the profile's samples. Splitting and parsing have the rest.

**The target of 5 ms for 200 rows is missed for the whole call.** Encoding takes 0.37 ms, but `appendRows` with a direct commit takes about 20 ms in a
young process, and took 9 ms after 3,600 calls, under a profiler. The decline points to the JIT compiler; [append-latency.md](append-latency.md) has the profile.

## Queries

DuckDB reads only local files. For a remote file, a query writes a sparse local file with the column chunks that the statement names, and a footer
without the row groups that its filter excludes. A table function over the Java reader would need no disk, but has no nested vectors, and can abort the JVM
([text-input.md](text-input.md)). The view omits the other columns, so if the analysis misses a named column, the query fails instead of reading zeros.

Deleted rows are removed by an anti-join with a local file of their positions. Its cost was not measured.
