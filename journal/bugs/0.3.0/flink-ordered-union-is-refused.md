# flink-ordered-union-is-refused

- **Found by:** Model-made tests of 2990c1e4.
- **Symptom:** A SQL `UNION ALL` fails at the first update of a group if another branch has a different parallelism, although that branch changes each key once. So does a DataStream sink with its own parallelism, or in reactive mode, after a `keyBy` of a SQL changelog. Nothing is lost.
- **Cause:** Flink rebalances that branch before its materializer, after which the sink cannot tell from which branch a change came. While Flink expands a DataStream sink, it hides the job's parallelism, so the planner's -1 counts as a different one.
- **Resolution:** The union stays refused, because one whose rebalanced branch updates its keys has the same graph. [A declaration](../../decisions/connector-declarations.md#flink) accepts it, and the error names that. The sink no longer compares the parallelism of DataStream operators.
- **Test:** `ChangeOrderTest.upsertsAUnionOfAnotherParallelismAfterADeclaration`.
