# Compaction beside row changes

## The problem

Compaction skipped every partition of a running statement, and gave up a group when any input changed. A merge every few seconds could therefore keep it from
committing at all. DuckDB copied the rows, which lost their positions, so neither side could follow the other.

## Catching up

After a refusal, the compactor scans its partitions again and compares, for each input, the live positions with those that it copied. Rows that
are no longer live become vectors on the outputs. A live row that the copy lacks can only come from a restore, and refuses the group.
Comparing states was chosen over replaying the changes, because one rule then covers any sequence of deletes, rewrites, compactions and restores.

An input that was removed is masked whole, because a merge often removes a stream's tiny file, and refusing a group of 1,000 files for that could
repeat in every pass. If half of the bytes are gone, another compaction has probably won, and the group is dropped.

The first version still deferred a group whose vector grew between planning and the start of the transaction, since a file's identity includes its vector.
Inputs are now looked up by path there too.

An unsorted copy maps a position by its rank among the copied positions, without I/O. A sorted group of 2 GB may have 100 million rows, whose
permutation would be 400 MB in a Spark task's result. So a sorted copy finds the rows by their ids, and reads its outputs' id column for each refusal.

`experiments/parquet/run ContinuousCompaction` ran once, with three storage nodes, a server and all clients on three cores, at a load average of up to 106.
Two jobs merged 20 of the last 50 s' rows at a time, without pause.

| Appends so far | Files replaced | Partitions deferred | Files left |
|---|---|---|---|
| 1,201 | 1,175 | 0 | 436 |
| 1,921 | 1,316 | 0 | 177 |
| 3,310 | 1,329 | 0 | 1,063 |
| 3,721 | 1,502 | 0 | 223 |
| 4,649 | 1,500 | 0 | 275 |

All 221 merges committed, and all 930,000 rows had their expected values.

## Speed

Three alternating runs on three cores. Each cell has elapsed seconds, and then processor seconds.

| Job | DuckDB, previous release | The copier |
|---|---|---|
| 600 files of 200 rows, the first compaction of the process | 0.5, 0.6, 0.5; 1.0, 1.1, 1.0 | 0.8, 0.9, 1.0; 1.9, 1.9, 2.2 |
| 4 million rows into one file | 2.5, 2.6, 2.0; 6.9, 6.7, 5.4 | 3.6, 2.7, 3.7; 4.6, 3.9, 5.0 |
| Sort them by a random key | 4.7, 5.2, 4.2; 13.0, 14.1, 11.3 | 8.1, 7.4, 10.1; 9.3, 8.3, 10.9 |

Decoding and encoding these rows takes 2.7 s by [the encoders' timings](parquet-writer.md), before the two lineage columns. So on large groups the copier needs less
processor time than DuckDB, but **one group took longer**, because it had one thread. The sorted file has 101 MB instead of 86 MB;
it now also holds 4 million shuffled row ids.

The first sort compared boxed row indexes, and merged its runs a row at a time. It took 18.8 s. Sorting primitive key prefixes, with a buffer that grows with
the heap so that this input no longer spills, took 8.7 s; the two were not timed apart. Runs are now merged a batch at a time with the same sort.

## Several threads for one group, and copying without decoding

Splitting a group's rows among threads would give one file for each, or need row groups that are encoded apart and joined. Instead, the caller decodes or sorts the next 20,000 rows
while other threads encode the previous ones, a column each. `experiments/maintenance/run INSTALLATION CopierComparison` alternates the designs on local files, here on an otherwise idle 8-core machine.
Cells are milliseconds: the median and range of five runs, and then the median processor time. DuckDB compresses at the same level, but writes no row ids and no page indexes.

| Copier | 16 files, 100 MB | The same, sorted by a random key | 2,000 files of 200 rows |
|---|---|---|---|
| Ours, 1 thread | 2,428 (1,840 to 3,185); 2,690 | 4,574 (4,168 to 5,804); 5,160 | 408 (364 to 432); 1,010 |
| DuckDB, 1 thread | 2,141 (1,701 to 2,386); 2,340 | 2,800 (2,555 to 4,167); 2,990 | 590 (568 to 722); 900 |
| Ours, 4 encoding threads beside the caller | 1,079 (1,044 to 1,248); 3,050 | 3,091 (2,614 to 3,486); 6,370 | 362 (293 to 373); 990 |
| DuckDB, 4 threads | 1,572 (1,122 to 1,791); 3,900 | 1,175 (960 to 1,318); 4,560 | 405 (334 to 417); 1,230 |
| Row groups, undecoded | 68 (65 to 84); 80 | impossible | 103 (81 to 116); 150 |

Unsorted groups now match DuckDB. **A sorted group still takes 2.6 times as long** with four threads, because its decoding and its sort run on one. Gathering the sorted columns in parallel
moved the time with four threads from 0.76 to 0.68 of that with one, but those runs were on different machines and the gain is within their spread. DuckDB stays rejected: it needs local copies and returns no positions.

Copying row groups is 35 times faster on large inputs and 4 times on tiny ones, but its output of tiny files is as slow to read as they were: a scan took 136 ms instead of 14, and the file is 21% larger.
It would suit only the last tier, and there only inputs that are unsorted, have no deleted row, and already store their row ids. That saves at most one rewrite of three or four, for a second
code path that must also relocate page indexes. It is kept as `RowGroupCopier` among the experiments.
