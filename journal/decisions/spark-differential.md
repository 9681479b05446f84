# Comparing the Spark connector with Delta Lake, and with Spark's own suites

## Problem

Jobs ported from Delta Lake lost rows without an error, while all connector tests passed. Those tests knew only our own semantics, and the
[earlier comparisons](differential-tests.md) used plain Spark and were not kept. `testing/spark-differential` now runs generated programs on
both formats. All runs and their triage here are model-made.

## Design

| Question | Choice | Reason |
|---|---|---|
| Which refusals pass? | Only those that the generator allows for a step | A list of permitted messages breaks with every rewording, and a quota would let a rare statement fail every time. |
| How does a program continue after a refusal? | Delta's newer log files are deleted | `RESTORE` would leave transaction ids, and a commit that streams see. |
| What if only Delta fails? | That is a mismatch | The worst fault below appeared in this way. A list of Delta's limits was planned, but each one had a setting or an equivalent statement. |
| Does Delta skip data? | No | The reference must not share a pruning fault. |

Delta was the wrong reference in more places than expected. It runs a `DELETE` with a transaction id again if the first run changed no row
(seed 51), so reruns are compared with a single run. Its extension refuses a `MERGE` that sets a nested field of a Tablelog table (seeds 21 and 30),
which the test counts as a refusal. Its second `REPLACE TABLE` can fail on Spark's in-memory catalog, so the test resets that catalog's entry.

Four cores run only about 7 programs a minute. In one profile, Delta was on 42% of the stacks, mostly to rebuild its snapshot. Hadoop's local file
system also started 2,234 processes for two stream programs; with a file system that sets no permissions, a later profile had 3.

## Runs and faults

The generator changed between these runs, so an early seed no longer gives the same program.

| Connector | Seeds | Programs finished | Result |
|---|---|---|---|
| `7762e81` | from 0 | about 25 | The first fault below; otherwise known gaps in `REPLACE TABLE`, and errors of the reference |
| `f2c6084` | from 0 | 53 | No new fault |
| `70662c9` | from 0 | 54 | The other two faults, and the differences that remain |
| `0c70510` | 0 to 14 | 15 | 433 steps equal, 5 invalid on both, 6 refused, no mismatch |

| Seed | Fault, since fixed |
|---|---|
| 10 | A `MERGE` with `NOT MATCHED BY SOURCE` and no `MATCHED` clause wrote a target row once for each source row that matched it. Spark's copy-on-write plan omits its cardinality check there. |
| 6 | `writeTo(...).using("tablelog").createOrReplace()` was taken for `saveAsTable`, so it refused other columns. |
| 45 | A dynamic overwrite without rows kept all rows of a table that has no partitions. |

A replacement with the same columns kept `NOT NULL` and comments (seeds 16, 21, 26 and 36). That first counted as deliberate, and now follows Delta. `saveAsTable`
still refuses to guess what a session's dynamic overwrite mode means.

## The long runs

Fourteen machines of 8 cores ran two JVMs each, at about 200 programs a minute. Row changes were still copy-on-write.

| Run | Seeds | Programs | Failed |
|---|---|---|---|
| 1 | 1000 to 2399 | 1,400 | 143 |
| 2 | 3000 to 4399 | 1,400 | 11 |
| 3 | 1000 to 2399 again, with the new Parquet writer; stopped halfway for lack of machine time | 702 | 0 |

| Cause | Run 1 | Run 2 | A seed | Treatment |
|---|---|---|---|---|
| Time travel to before a replacement with other columns | 112 | 0 | 1451 | A documented refusal, which the generator now allows |
| Delta cannot overwrite a static boolean partition | 10 | 0 | 1601 | Not generated |
| Spark cannot translate an overwrite's condition | 13 | 0 | 1607 | Fixed: a rule hides the condition from Spark |
| `AND` or `OR` with a null in that condition fails an assertion in Spark | 6 | 6 | 1632, 3476 | Fixed. That rule was not enough: the scan that copies the surviving rows pushed the condition down too |
| `DELETE FROM t` on a cached table is an internal error | 1 | 1 | 1990, 3222 | Spark put its cache in place of the target. Fixed when row changes moved to our own planner |
| A cached table loses rows with NaN | 1 | 3 | 2376, 3037 | Spark's fault |
| A cached table still shows deleted rows | 0 | 1 | 4156 | Spark's fault, provoked by the test |

The last two were the only wrong rows. Spark skips a cached batch by bounds that ignore NaN: with no table at all, `v > 1` on a NaN and a zero counted one row before
`cache()` and none after it. The test now turns that pruning off.

Seed 4156 neither shrank nor failed again, and its rows were exactly those from before the `DELETE`. Concurrent programs share Spark's cache, and all named their table
`lake.default.t1`. A refresh removes each entry of a name, reloads it without a lock and adds it again, so it can undo another thread's refresh. With a second session
refreshing that name, 5 of 30 reads after an insert were stale, and the uncached table was right. With another catalog name, none was. Each program now has its own catalog name.

## Spark's suites

Twenty-two catalog, command and row-level suites of Spark 4.1.2 ran against the connector of `6179e24` with the overwrite fix. An adapter outside this
repository replaced Spark's in-memory catalogs, and flattened namespaces into table names. At first, many tests stopped at a check of a
name or a plan before they checked any row, so the adapter now lets a test continue after such an assertion.

| Tests | Result |
|---|---|
| 469 | Passed |
| 92 | Refused: constraints, default values, generated and identity columns |
| 31 | Refused: locations, partition transforms and clustering |
| 31 | Refused: `MERGE WITH SCHEMA EVOLUTION` that assigns to a new nested field, or whose source struct lacks fields |
| 22 | Refused: column positions, nested comments, renames and other changes |
| 15 | Refused: types and collations |
| 10 | Refused: unknown options and partition commands |
| 3 | Refused: a recursive subquery in `UPDATE`, and `truncateTable` outside a SQL execution |
| 68 | The test needs a class or a property of Spark's in-memory table |
| 67 | The adapter changed a name or a namespace |
| 25 | The test expects other properties, error text, plans or statistics |
| 6 | The test expects a refusal of a statement that the connector supports |

No failure of that run was a wrong row. On `667468c`, the same suites had shown that column defaults and `WITH SCHEMA EVOLUTION` were ignored.
Source structs with missing fields need Spark's internal setting `spark.sql.mergeNestedTypeCoercion.enabled`. It has no effect here,
because the connector's evolution rule hands Spark a plain `MERGE`.
