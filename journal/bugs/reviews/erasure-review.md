# Review of erasure

This is a model-made review, by a model that wrote none of the erasure code. The question was whether any reader or writer gets a wrong answer, or
loses data, after log objects have been overwritten.

## Faults

| Fault | How it was found | Fix |
|---|---|---|
| While a round was under way, a filtered change feed added a file and never removed it. The redacted addition had no partition value, so it matched; the removal was still original, so it was pruned. Redaction is spread over hours, so this was no narrow race. | Reading `ChangePage`, then a scripted scenario | Entries up to the baseline are filtered only after the client has given them one form. |
| A page that ended at a drop lost its baseline, so its erased files were not marked as redacted. | Reading `ChangeReader` | The truncated page keeps its other fields. |
| `changes` and `log show` printed erased files as if they had no partition. | Reading the consumers | They show the mark. |
| With `maintenance=false`, deleted rows stayed forever and no backlog was reported. | Known | Workers do the due purges of such a table, and nothing else. Only reporting the backlog would have left the deadline to an alert. |
| A late upload or inbox request waited for the weekly full sweep, even with a deadline of one day. | Known | The interval is 7 of the schedule's 23 shares, and at most 7 days. A daily sweep would also cover pauses of 22 to 28 days, at seven times the listings of every table, and no schedule covers a write that arrives after the deadline. |

The first scenario passed at first, which looked like a refutation. It read one page, and that page ended before the removal. 1,000 random seeds with
filtered, multi-page feeds did not find the fault either, so the scenario is its only test.

One guess was wrong. The Spark source ignores `isRedacted`, and a stream of partition columns opens no file, so it seemed that it would emit nulls.
The reader already fails on a missing partition value. `StreamingTest` now covers that, and a lagging stream whose files are still live.

## On a local cluster

One of two servers was paused across a delete and a purge, and then asked alone. Its query and change feed were right, and it refused the expired version.
Restores of expired versions were refused, a rerun of the redacted append was a duplicate, and after a restart of all nodes a compaction, a restore of
the baseline's version and `verify` succeeded.

## The promise check

The checker takes the order of commits from the final log, which redaction strips of partition values. Inferring them from the clients' reads would
leave gaps, and would make the product its own reference. So the coordinator copies each entry under a pin that is about a second old, and the redacted
log is compared with that copy. [promise-check.md](../../../docs/promise-check.md) has the last results. Seeds 51 and 52 ran without erasure, at once on three cores, and made only about
900 calls each. Seeds 61 and 62 ran with it before the fixes above, with 18,428 and 14,866 calls, and found none of those faults. No run broke a rule, but they showed three limits of `purge`:

- Under continuous faults most purges end with a storage error, so a run has only up to three complete ones.
- A process that is killed while it writes a baseline pins a version for two minutes. A purge meanwhile is incomplete, and names that lease.
- Of two concurrent purges, one once ended incomplete without naming a delay, and the other with "The current checkpoint has not been loaded yet",
  after the faults had stopped. Neither claimed success. Two scenarios of passes that race checkpoints did not reproduce it, so the cause is unknown.

## A reopened table missed its baseline

Simulation seed 10519 failed while the seeded bugs ran: a cleaner reported a superseded baseline as damaged, with no fault active. A `LogReader` learned
baselines only from objects that it fetched. The log cache outlives an idle table's engine, so the next engine found the newest objects there, and knew only
the baseline that older ones named. Cache hits now count too, and that seed passes on the same commit.

The same run showed that 20,000 random seeds no longer reach a conflict check below the baseline: it needs a transaction on an expired snapshot, which the
random workload never begins on purpose. That seeded bug now runs against the scripted scenario that does.
