# Declarations in place of the connectors' guesses

## Kafka Connect

Four wrong results had one cause: equal records are right for one source and wrong for another.

| Records | Right for | Wrong for |
|---|---|---|
| An insert over a stored row, and a delete | a repetition after Debezium's crash | a deferrable key |
| An event that lacks a column | a dropped column, or one that another writer maintains | a generated column |
| A null `numeric` | a null | `NaN` |
| A negative `int64` | a signed column | an overflowed unsigned one |

The sink compared old images with stored rows to tell the first pair apart. Of 60 random histories with shared keys, 16 ended silently wrong and 5 were refused, and replays of ordinary keys were refused too.
A larger attempt [broke ordinary keys](../bugs/0.3.0/kafka-deferrable-key-loses-row.md). The comparisons are deleted. Any event can belong to a deferrable key, so that declaration is required at the start.
It now covers the table's key instead of the records' key, because the sink applies events by the former.

The other three are required by the first row that needs one. The error then names the column, which an example configuration that is copied whole would not.
The cost is a stopped task, for instance after a `DROP COLUMN` of a source. The first version also stopped at each `ADD COLUMN`, so a column that another streamed event of the commit has is exempt.
The scripts of earlier bugs ran from a copy that adds `tablelog.source.deferrable-key=false` to their sinks, which would not start otherwise. `kafka-add-columns-omits-numeric` also declares the mode of its null `numeric`.

| Rejected for generated columns | Why |
|---|---|
| A list of the columns that may be absent | With `add-columns`, one task adds a column while another still has older events, so each new column would stop a task. |
| Store in the position which columns have appeared | It misses a column that never appears, and refuses the replay of an old topic into a new table. |
| Refuse only if the stored row has a value | New rows would still get null. |

## Flink

The sink classified the operators of a job's graph to decide which run-time check it needed. Key selectors and functions are opaque, so a second `keyBy` hid a reordering, and valid jobs were refused.

Now one check runs in the writers. Two different changes of a key in a checkpoint need one origin, and that origin must be *ordered*:

| Origin | Ordered if | Basis |
|---|---|---|
| DataStream | its task has no input gate, so it is chained to the source | observed at run time, so it survives rescaling |
| SQL | the plan does not separate and merge rows after the planner's last keyed operator | the planner's contract, and the channels of the running task |
| Declared | always | the user |

| Option | Result |
|---|---|
| Refuse every repeated key of an undeclared DataStream job | It also refuses a source that is chained to the sink, whose order is certain. |
| A declaration turns all checks off | Nearly every keyed changelog now needs one, and would lose the detection of a wrong `keyBy`. Turning the check off is a second option, `allow-unordered-changes`. |
| Check keys even with one ordered origin | `TaskManagerResourcesTest` failed with its heap of 1 GiB, so the exemption stayed. |
| Delete the analysis of a rescaled SQL plan too | Reactive mode would silently reorder a total in a `UNION ALL` again. It stayed, without the comparison of writer counts. |
| Replace the planner's rebalances with an exchange that keeps the order | Flink's transformations do not allow a change of their inputs. Not built. |

The costs are a declaration for keyed DataStream changelogs, and a checkpoint's keys in the writers' heaps for parallel jobs that had no check.
The refusal of a rebalanced Tablelog changelog moved from the submission to its first repeated key.
A SQL upsert of 4 million unique keys at parallelism 2 took 42.4, 40.6 and 38.6 s of processor time with the check, and 34.1, 32.2 and 39.7 s without it, in alternating runs on a busy machine.
By the sizes of its arrays, the check takes 28 to 56 bytes beside each key.
