# Evaluating a MERGE source once

The planner has since replaced this design; see [spark-row-changes.md](spark-row-changes.md).

## Problem

In a model-made review, an upsert into 20 keys from a repartitioned source with `LIMIT 7` left 21 to 26 rows. Spark copies the source into a subquery that selects the files
to rewrite. If the main query then sees other keys, their files are not scanned and the keys are inserted again. An `UPDATE` with a subquery evaluates it three times.
Spark's `deterministic` flag does not help, because it holds for `LIMIT`.

## Options considered

None was timed.

| Option | Result |
|---|---|
| Turn off the selection of files | Right for `MERGE` and `DELETE`, but rewrites every candidate file. It is the fallback when a source cannot be stored |
| Checkpoint the source in an analyzer or optimizer rule | Would also run for `EXPLAIN`, and for the rerun of a committed batch. The checkpoint would hide the source's reads from the conflict check |
| Write the source to data files, as `CALL merge` does | Limits the source to types that a table can store |
| Replace each copy with one relation that runs its query when the write begins | Chosen. It keeps the query's plan for the read set, and its size estimate for the choice of join |

The rows are stored without their lineage, so a loss fails the statement instead of computing other rows. A source that consists only of known repeatable operators over
Tablelog tables or literals is not stored.

Wrong guess: we first hid untranslatable conditions from pushdown in a rule just before the cost-based optimizer. Statements still failed there, and passed once the rule ran with the operator optimizations.

## A related fault

The differential test found that a `MERGE` with `NOT MATCHED BY SOURCE` and no `MATCHED` clause copied a target row once for each matching source row, because
Spark checks cardinality only for `MATCHED` clauses. A rule now adds one that never applies.
