# Which of Spark's internals the connector depends on

**Problem.** Spark's connector interfaces omit facts that decide a write's result, such as the options of an `INSERT` into a view. The connector's analyzer and planner rules supply them.
After `ADD JAR` a session has no such rule, and the connector had a second implementation for that case. It overwrote two fields of the analyzer, parsed each `INSERT` again to find dropped options,
read the call stack for `insertInto`, and recovered row changes from their optimized plans. Five bugs remained: a session's first statement failed in two ways, a nondeterministic CTE was
evaluated twice, and a cache could be stale or miss NaN.

## After `ADD JAR`

| Option | Result |
|---|---|
| Add more rules by reflection | It cannot reach the statement that loads the catalog, nor the plan normalization rules. |
| Refuse the catalog | It is the least code, but it breaks queries that have no defect. |
| Refuse changes and cached rows | Chosen. The second implementation is deleted, and one planner strategy, added through Spark's public `experimental` methods, refuses the cache. |

`Dataset.cache` calls no code of a connector that could tell it from a query, so the refusal comes from the first query that would read the cached rows.

## What remains

Two of nine reads of the call stack, and one of two overwritten fields, were deleted with that implementation. The others stay. The alternatives in this table were reviewed, not built.

| Mechanism | What it prevents | Why no option or refusal replaces it |
|---|---|---|
| `InstallHintRules` sets the analyzer's `hintResolutionRules` | A session with Hive support ignores the hint rules of every extension | Spark's shells enable Hive support by default, so a refusal would stop the guide's first example. If Spark renames the field, such a session fails with an error |
| `TraceScans` wraps `executeRDD` and `executeColumnarRDD` of a plan's leaves | An overwrite from an RDD would [delete an append](../bugs/0.2.0/spark-checkpoint-overwrite-loses-append.md) | Validating the session's scans was built, and both lost appends and refused correct programs. If Spark renames the fields, every scan fails with an error |
| `WriterApi` tells `saveAsTable` from `writeTo.createOrReplace` | An overwrite would remove the partitioning, or a replacement would keep it | The plans are equal, so both ordinary calls would need an option. Under Spark Connect, where the stack shows neither, the statement is refused already |
| It recognizes `save` | The target would be as old as `max-staleness` allows | `load` makes the same calls, and would lose that setting |
| It recognizes `toTable` | Spark ignores a stream's `partitionBy` if the table exists | This is the only way to see the clause, and so to refuse a mismatch |
| It recognizes a writer on a thread without an active session | Spark would write to a table of its session catalog | No other code of the connector runs in that case, so a refusal would read the same stack |
