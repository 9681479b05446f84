# Row jobs on DuckDB

**Problem.** Jobs need joins, sorting, spilling and three input formats, must change no value, and
should stay near plain DuckDB's speed. Figures are from `experiments/row-jobs`, with 8 threads on a
machine with a load average of 50 to 110, as the median and range of three alternating runs.

## Each change's own gain

| Change | Case | Before | After |
|---|---|---|---|
| Keep DuckDB's line limit; 16 MB lines made its buffers too large to read in parallel | CSV, 1 million rows | 1,256 ms (1,117-1,363), 5.5x plain | 681 ms (574-1,180), 2.7x |
| Trim only the values that fail to parse | the same | 681 ms | 522 ms (486-875), 2.2x |
| One streaming `COPY` for each large file, not one partitioned `COPY` for all | delete, 100 million rows | 24.3 s (21.2-26.6), 2.5x | 5.9 s (5.8-7.0), 1.4x |
| The same, with each file joined only to its own updates | merge, 100 million rows | 22.5 s (20.6-25.0), 3.2x | 10.3 s (9.4-10.7), 2.3x |
| The launcher unpacks the native library once | `append` minus `describe` | 0.86 s | 0.37 s |

Load fell between the runs of the 100-million-row cases (plain delete: 9.9 s, then 4.2 s), so the
ratio is the gain. The other 100-million-row figures in docs/reference/rows.md are from before those two
changes, except JSON Lines.

**Did not work.** Skipping the second parse of JSON scalars gave no visible gain (3.6x plain before,
4.3x with it) and was removed. JSON Lines is now the widest gap on large input: one pass finds all
keys, so that none is dropped, and a second converts. Merge reads keys first and checks the source
for duplicates, which the plain statement does not.

## What DuckDB 2.0.0 does that we avoid

- Casts round `1.5` to an integer, drop offsets and turn `1e50` into infinity. Each conversion is
  therefore checked. Row numbers make a scan serial, so only a failed job reads again to find the row.
- The CSV sniffer skipped data rows to find a consistent header. Only the delimiter is detected.
- JSON fractions pass through a double. Long numbers are quoted first if the table has a decimal.
- Streaming JDBC results replace an error's message with "Invalid result set". A query is stored in
  a temporary table and read in pages.
- A `COPY` that fails during an asynchronous write can deadlock. The test suite hung once; a loop of
  failing statements hung all 4 threads within 116 runs, and none in 14,305 with `async_threads=0`.
- One INT96 file causes an internal error that disables the instance. The next job starts another.

## Checks

- `SerializabilityTest` with 24 seeds found one fault: concurrent imports deleted each other's
  journal. The journal is now optional, and 8 seeds, including that one, pass.
- `QueryTest` with 8,000 random conditions found no file pruned wrongly.
- Of 83 files in apache/parquet-testing, 54 gave plain DuckDB's rows after import, compaction and
  append, with true bounds. 28 were refused with a message (unsupported types or corrupt data, and
  the INT96 file on append), and one with 2 GB of strings was not tried.
- 107 generated variants of a CSV and a JSON Lines file showed one silent misread, a space after
  each delimiter, which is fixed. Mixed line endings and lines of only spaces are refused.
