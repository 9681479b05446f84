# Earlier runs of the engine benchmark

[The manual](../../docs/benchmarks.md) describes the scenario.

### Results of the scenario

Each column is one run on AMD EPYC virtual machines with Java 17. The first two had separate machines: four with 8 cores for the jobs, two with 4 cores
for the servers and their workers, and one with 8 cores for the store. Their traffic went through tunnels that use those cores. The hour's run had
`--seconds 3600 --merge-interval 300`, so that it fit on the store's disk. The last two columns ran on one 32-core machine, where the previous release,
`667468c`, had `compact --continuous`. The runs were not alternated. They had no Spark queries; instead, one plan in 1,000 also read its rows, and all plans went to one server.

| | An hour, `5554528` | 3 minutes, `0931135` | 3 minutes, `667468c` | 3 minutes, Iceberg |
|---|---|---|---|---|
| Valid | yes | yes | no | no |
| Final rows equal a serial execution | yes | yes | yes | yes |
| Appends finished | all 106,920 | all 5,346 | all | 544 |
| Append p50 / p99 / maximum, ms | 188 / 413 / 1,172 | 207 / 525 / 928 | 437 / 2,027 / 3,303 | |
| The same for Java writers | 187 / 408 / 1,172 | 206 / 503 / 830 | | |
| The same for Spark streams | 293 / 536 / 1,111 | 406 / 920 / 928 | | |
| Large merges committed; p50 / maximum, s | all 36; 24 / 73 | all 9; 27 / 49 | none | none |
| `foreachBatch` merges committed; p50 / maximum, s | all 360; 2.3 / 12.7 | all 18; 2.2 / 9.3 | none | none |
| Deletes committed; p50 / maximum, s | all 180; 13 / 29 | all 9; 13 / 21 | none | none |
| Peak file count in each sixth, or third | 1,223; 1,447; 1,599; 1,798; 1,384; 1,365 | | 1,886; 3,683; 5,485 | 178; 300; 325 |
| Plans finished | all 719,280 | all 35,964 | 18,310 | not run |
| Plan p50 / p99 / maximum, ms | 174 / 583 / 3,017 | 196 / 2,275 / 3,298 | | |
| Plans that also read their rows, p50 / maximum, s | 1.1 / 8.4 | 1.2 / 10.0 | | |

In every sixth of the hour, the median plan took 171 to 177 ms. The median plan that also reads rows rose from 0.96 to 1.21 s, while the streamed days grew from 8 to about 30 million rows.

Iceberg's merges and deletes failed with `ValidationException`. Delta Lake gave no report within 11 minutes. In a run with 6 writers and
40,000 rows on a loaded host, all of its merges and deletes failed with `ConcurrentAppendException`.

### Results of the upsert streams

```sh
testing/engine-bench/run --preset upserts --rows 20000000 --days 20 --seconds 60 --grace-seconds 30
```

The two archives took turns for three runs each, on one 32-core AMD EPYC virtual machine. The first run of each was stopped after 210 s without a report, so the cells list the other two.
Other tenants delayed the machine in every run except the first listed one of `c350f0b8`. All 300 streams ran in one process.

| | `6a28fa52`, with `mergeRows` | `c350f0b8`, with change batches |
|---|---|---|
| Valid | no; no | yes; yes |
| Batches committed, of 1,800 | 7; 5 | all; all |
| Upsert p50 / p99 / maximum, ms | infinite | 689 / 2,535 / 2,810; 927 / 4,711 / 5,066 |
| Plan p50 / p99, ms | 60 / 694; 67 / 945 | 1,206 / 3,751; 675 / 2,441 |
| Spark query p50, ms | 852; 1,057 | 502; 665 |
| Data files of a query, p50 / maximum | 3 / 10; 3 / 6 | 20 / 42; 14 / 44 |
| Freshness p50 / maximum, s | 26 / 56; 26 / 56 | 1.1 / 1.8; 1.5 / 3.0 |
| Storage writes / reads a second | 460 / 1,660; 322 / 1,003 | 544 / 2,260; 391 / 1,823 |
| Their cost, in dollars a month | 7,681; 5,215 | 9,399; 6,957 |
| Cores of the upsert process / the servers / the store | 10.3 / 2.3 / 1.0; 8.8 / 2.0 / 0.9 | 1.8 / 3.9 / 0.9; 2.2 / 4.7 / 0.9 |
| p99 of the generator's lag / of the probe's PUT, ms | 121 / 182; 173 / 208 | 4 / 140; 15 / 152 |

The target for upserts, a p50 of 0.3 s and a p99 of 0.6 s, is not met. The plans of `6a28fa52` are of a table that hardly changed. The presets `mixed`, `target_reads` and `large`, and the faults, have not run at their full size.

## Single statements

`--statements` times statements and scans on idle tables, in one Spark application with 4 task threads. The formats take turns for 2 warm-up
rounds and 5 timed rounds. The scans aggregate four columns of a second table, before and after 1% of its rows are deleted. A run is `valid`
if the statements leave the rows of a serial execution, and the scanned tables agree. `--local-disk` uses directories in place of the store.

These figures are for 10 million rows in 10 partitions, on 8 cores of an AMD EPYC virtual machine. Each table is one valid run at `c37b922`, except that the column of Delta Lake on disk is from a run at `fae0757`.
Cells are milliseconds, as median and range. The run on the store takes about 23 minutes.

| On the store | Tablelog | Iceberg | Delta Lake |
|---|---|---|---|
| Merge of 1% of the keys | 1,622 (1,427 to 2,133) | 11,862 (10,079 to 13,017) | 21,277 (17,576 to 52,182) |
| Upsert of 1,000 rows in one day | 699 (658 to 895) | 8,458 (8,372 to 8,882) | 10,387 (7,580 to 15,802) |
| Upsert of 1,000 rows in all days | 1,069 (825 to 1,150) | 12,929 (11,521 to 14,006) | 18,716 (17,113 to 36,579) |
| Delete of one user | 662 (588 to 702) | 1,351 (1,288 to 1,677) | 5,629 (5,011 to 6,693) |
| Clean scan | 1,034 (826 to 1,227) | 1,120 (1,064 to 2,488) | 2,555 (2,485 to 3,859) |
| Scan with 1% deleted | 921 (836 to 997) | 1,292 (1,183 to 1,330) | 3,364 (3,230 to 3,693) |

| On disk | Tablelog | Iceberg | Delta Lake |
|---|---|---|---|
| Merge of 1% of the keys | 1,299 (1,006 to 1,901) | 7,695 (7,187 to 8,757) | 5,123 (4,896 to 15,765) |
| Upsert of 1,000 rows in one day | 349 (255 to 399) | 6,479 (5,535 to 7,060) | 3,204 (2,662 to 5,509) |
| Upsert of 1,000 rows in all days | 482 (406 to 633) | 9,693 (8,443 to 10,806) | 3,652 (3,150 to 12,851) |
| Delete of one user | 194 (171 to 233) | 677 (576 to 1,149) | 2,270 (1,828 to 2,564) |
| Clean scan | 725 (684 to 924) | 669 (538 to 788) | 911 (829 to 927) |
| Scan with 1% deleted | 735 (683 to 760) | 620 (587 to 744) | 1,285 (1,142 to 1,364) |

Iceberg scans faster than Tablelog on disk. The 7 rounds on the store wrote these bytes of data files and deletion vectors:

| Operation | Tablelog | Iceberg | Delta Lake |
|---|---|---|---|
| Merge of 1% of the keys | 53,650,615 | 59,191,596 | 54,370,510 |
| Upsert in one day | 596,395 | 676,491 | 567,032 |
| Upsert in all days | 1,480,674 | 1,418,816 | 1,349,057 |
| Delete of one user | 2,297 | 3,305 | 351 |

## Targets

The first four rows are from the hour's run. The servers log each hold, and the third row compares the appends that were due around one with those that were not. Ratios of times compare medians.

| Figure | Target | Measured | Met |
|---|---|---|---|
| Merges and deletes that commit serializably | all | 576 of 576 | yes |
| Median duration of a [hold](../../docs/reference/row-changes.md) | 0.2 s | 150 ms | yes |
| What a hold adds to the Java writers' p99 | 0.2 s | 39 ms: 446 against 407 | yes |
| Slowest append | 1 s | 946 ms if it overlapped a hold. Four of 106,920 others took 1.08 to 1.17 s. | beside holds |
| Time of the 1% merge, over the best peer's | 0.33 | 0.14 on the store, 0.25 on disk | yes |
| The same for the upserts | 0.33 | 0.08 on the store, 0.11 and 0.13 on disk | yes |
| The same for the delete | 0.33 | 0.49 on the store, 0.29 on disk | [only on disk](../decisions/spark-row-changes.md#the-one-user-delete) |
| Bytes of the merge and the upserts, over a peer's | 1.2 | 0.88 to 1.10 | yes |
| The same for the delete | 1.2 | 0.7 of Iceberg's; 6.5 of Delta Lake's, or 280 more bytes for each delete | only against Iceberg |
| Scan with 1% deleted, over the clean scan | 1.1 | 0.89 on the store, 1.01 on disk | yes, by less than the spread of the rounds |
