# Flink sink: restores, leases and versions

A model-made review of the first release resumed jobs in ways that our tests had not. Several lost or doubled rows
without an error, and one made another table unreadable. One minute of restarts left 120 seven-day leases. The options
below were compared by counterexample; nothing here was timed.

## Where a check belongs

The first release checked everything in the committer. That is after the checkpoint has completed, so the sources have
moved on, and the newest checkpoint holds a batch that can never commit. Following the error's advice ("set a new writer
id") then failed again, because that batch kept the old id.

Checks now run in the aggregator: restored state against the table when an attempt starts, and the schema before each
barrier. A failure there leaves the previous checkpoint usable. The cost is one more client in the job, and one read of
the head for each checkpoint that has rows. The committer only checks what the aggregator cannot know: that the batch
before its first one exists. That also ties state of version 1, which has no table id, to its table.

## What counts as a retry

| Case | Options | Choice |
|---|---|---|
| Without checkpoints, a failover after the commit writes the input again, to other files | The files' digest makes it an error, whose advice doubled the rows. The run's id alone would take a complete input for the duplicate of a drained, partial one | The last batch's source id is the run's id and the row count |
| The table was restored to before a batch that the state covers | Writing the batch again needs files that may be deleted, and repairs only pending batches. Failing at every recovery would make one restore kill each job at its next failover | Fail only when the job is submitted again, with an option to continue |
| `allowNonRestoredState` discards a sink's or a source's state | Flink gives a task without state no restored checkpoint id, so the sink cannot notice its own loss. An operator coordinator could, but it could not tell that from a newly added sink, nor see a source's reset | Refuse the flag at submission, with an option to accept it |

My first run id was the job id and a random id in the sink object. A program may attach one sink object to two streams.
Both would then have had the same writer id and source id, and equal row counts would have dropped one of them silently.
Such aggregators now take their own ids.

## Leases

| Option | Problem |
|---|---|
| A writer releases its lease when it closes | It cannot know whether its last files are in a checkpoint, and a killed process does not close |
| A new attempt releases the earlier leases at its start | A savepoint is not used for failover, so a crash loop would destroy the pending files of the savepoint that the operator is about to restore |
| A restarted subtask takes over its predecessor's lease | Upload numbers must differ from a zombie's, and Flink's attempt number restarts with the job manager |
| Open with the first upload, and release earlier attempts' leases with the first new commit | Chosen. That commit takes the batch number that any such savepoint needs |

A crash loop that never reaches a barrier now leaves no lease. One that uploads but never completes a checkpoint still
leaves a lease for each restart, until its first commit. Writers also retire their lease every hour, and the committer
releases it. Before, a file that a merge had removed stayed for up to two weeks under its lease, whatever the retention.

## SQL

Flink gives a sink no uid outside compiled plans, and no view of the job's other sinks. A uid from the target columns
would have changed the uid in existing savepoints, and Flink 1.20 also creates two sinks for equal column lists. So a
thread-local count restarts whenever the planner creates a sink.

From Flink's sources I concluded that a SQL sink also stays in the user's `StreamExecutionEnvironment`, whose next
`execute()` would insert the rows again, and wrote code to remove it. Its test passed without that code: the environment
is empty after `executeSql`. The code is gone.

## One jar for 1.20 and 2.x

The only binary difference that we met is a constructor of `CommittableSummary`; 2.x keeps 1.20's as deprecated. The public
`TablelogSink` implements only `Sink`, so that it loads on older versions and can name the supported ones.
