# When a run of the engine benchmark is valid

A model-made review looked for wrong runs that the benchmark called valid. `ScenarioReportTest` has each of these cases.

| Accepted run | Rule now |
|---|---|
| The file count could grow by 20 for each streamed day. In the preset `large`, that is 20,000 files in a third with 24,000 batches. | The allowance is 20 files in all, as it first was. |
| The growth was compared only with the number of batches. When many batches share a file, a table without any compaction passed. | It is compared with the batches or the new files, whichever are fewer. |
| An upsert stream or a statement job had neither a sample nor a commit. | Every batch needs a sample. |
| The upserts or statements of one job committed out of order. | Their batch numbers must increase. |
| A Java or Flink writer committed more rows than it had, and only the final digest could show it. | Its row count has an upper limit. |
| A query read an older version than the same engine's previous query. | Each engine's answers must be monotonic. |

The allowance for each day had a reason: compaction waits for 20 files in a partition, so a short run on many days grows without any backlog. Such a run does not show that
compaction keeps up, so it is invalid. The preset `smoke` streams to two days for that reason.

A Spark stream's trigger delay was measured from the oldest entry of `recentProgress`, which has only 100. From the 101st batch on, the delay was therefore zero.
That can have understated the Spark streams' latencies, including those of `foreachBatch` merges, in the published run of an hour. This fix has no test.
