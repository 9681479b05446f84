# What counts as a retry

## The problem

A model-made review of the first release found nine ways in which new work was taken for a retry, or a retry
for new work. Each interface had its own rule. The commit loop compared the writer id, the batch number and the source id.
`Job` imitated it by sending an empty commit. Spark's sink used a hash of the end offsets as its source id, and
`foreachBatch` used none. A file source's offset is a counter, so a new checkpoint produced the same hash for other
files, and their rows were lost. A delete with the batch id of an append was answered with "Already committed".

## The operation

| Option | Result |
|---|---|
| Store the operation in the batch map | It needs a new block encoding and digest, and covers no batch that is already committed |
| Put the operation into the source id | Every rerun of a released batch with a source id becomes a mismatch, and users see changed ids |
| **Read the original log entry after a duplicate** | Chosen. The log is never deleted, so it works for old tables and old servers. It costs one more request, and only for a duplicate |

I first assumed that labels are stable between reruns. The simulation disproved it: it puts a unique intent number
in each label, and users may do the same with a run id. Comparing only known labels would have let two custom labels
pass silently, and comparing first words equates "daily load" with "daily delete". So text after a colon is a comment.
The simulation's final check reran every sampled batch as an append, and failed at once; it now uses the original operation.

## Restores

A commit is undone if the head does not derive from it. A restore derives from its restored version, so "any later restore
of an older version" is wrong: a second restore can bring the commit back. The table header already lists the restores that
cleanup has not passed, so the answer normally costs one request. For an expired version the client reads the log up
to that list. Three seeded bugs cover the rules, and the simulation found them at seeds 0 (operation), 33 (highest batch)
and 299 (restore of a restore).

## Spark's micro-batches

| Source id | Misses |
|---|---|
| The offsets | a new checkpoint on a file source; two queries with one writer id |
| The query id and the offsets | a rolled-back checkpoint on a file source, which keeps both |
| **Those, and the timestamp of the offset log entry** | Chosen. Spark keeps that timestamp in a replay, and takes a new one when it plans an epoch again |

The price is that a rolled-back Kafka stream that happens to plan the same offsets now fails too. The query may have changed in between,
so I accepted that.

Per-batch checks cannot see a checkpoint that moved to another table, or a writer id that changed between a commit
and its replay. So the sink keeps its writer id and first epoch in the checkpoint, and requires the writer's last batch to be the current epoch or
its predecessor. That needs no table id, and also detects a table recovered from an older backup.

The first release's commits name no checkpoint. Accepting their hash for any replayed epoch looked sufficient, but
a refused new checkpoint leaves an offset log entry, so its second run is a replay. A marker in every checkpoint would need a hook in queries that
never touch a table. The rule is therefore that the epoch is a replay and was planned before the commit, with 10 s for clock skew.
It is the only use of a clock, and it applies only to those commits. `StoredCheckpointTest` runs on files that the first release wrote.

## Skipping a committed statement

A planner rule replaces a committed write with a node that only reports it. The first version passed its tests, but failed in PySpark
on a `foreachBatch` after `dropDuplicates`: nothing had evaluated the replayed micro-batch, so its state was never
committed. A skipped write now evaluates the micro-batch if the query is stateful.

## A new checkpoint without a writer id

Spark defines a new checkpoint as a new query, which doubled the rows by default. Deriving the writer id from the query's name protects
only named queries. Deriving it from any plan refuses legitimate ones: Kafka from `latest`, two rate sources, or two filters that differ only inside a lambda.
The sink therefore fingerprints only queries whose equality implies repeated rows. Others still need `writer-id`.

## The first snapshot under a watermark

Ordering by commit would have fixed the reported case, but the log does not record a file's commit, and a compacted file of old rows is the newest. Ordering by
the minimum event time alone still drops rows when a compacted file spans several days. The source does that and also cuts a micro-batch only where the next file's
minimum is above the watermark that the batch causes. Without usable statistics it reads the snapshot at once, which is slow on a large table but loses nothing.

## Delta's `txnVersion`

Delta discards every number below the highest. The batch map is exact, and a late batch that was never committed is new work, so the alias keeps our rule.
