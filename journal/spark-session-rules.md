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
