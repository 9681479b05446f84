# Erasing values from the log

## Problem

Log keys are never freed, and entries hold each file's partition values and column bounds. A search of all objects after a delete found the deleted values in 14 of 63. Beside the data files, they were in
the entry that added their files, in the delete's own log object, in a log pack, in checkpoint parts and in Iceberg manifests. Any fix must keep versions and batch ids, let a paused writer find its attempt id, and
survive the loss of every checkpoint.

## Key deletion or redaction

The figures in this table are estimates for 1.3 million log objects a day, at $5 for a million PUTs and $0.40 for a million GETs. Only the last design was built.

| | A key for each file or object | A key for each period | Redact each file when it expires | Redact behind a baseline |
|---|---|---|---|---|
| Commit path | One more durable PUT before each commit, or keys made in advance | Encryption only | Unchanged | Unchanged |
| Cost | $6.50 a day for an object's key, but that key lives as long as its last file. Keys for files are a second index of 5 million entries. | Almost none, but live files must be copied to a new period first | At least $7 a day, and a search for the entries that added each removed file | $7 a day, and a copy of the live files in each round |
| Logs of format version 1 | Need redaction too | Need redaction too | Covered | Covered |
| Backups and noncurrent versions | Erased, unless they have the keys | The same | Keep the values | Keep the values |
| Worst bug | A wrong DELETE makes live files unreadable at once | The same, for a whole period | A wrong overwrite loses a live file's partition, unnoticed until the checkpoints are lost | A wrong overwrite damages history and the last source of old batch ids |

Key deletion is attractive because it never overwrites the source of truth, and because it reaches backups. But the store is our only durable place. A key in the same bucket is in the same backups and versions, and a key
elsewhere is a second system that every reader needs. Existing logs would need the overwrite anyway, so we would carry both risks.

[file-identity.md](file-identity.md) had planned the third design. It fails on details. A file is added again by every new vector and every restore, and nothing links those entries, so finding them takes an index or a scan of the whole
log. One staged list of 50,000 files would be rewritten whenever any of them expires. And replay would have to merge additions and removals in mixed forms by path, in an index that is sorted by partition.

The period key suggested the way out, because it has to copy the live files forward. Once that copy exists, the earlier entries need none of their values. Redaction becomes one function of one object, applied once,
and no reader applies a redacted object at all. The copy, which we call the baseline, is checked against the log's digest and read back before its record is committed.

Its price is that the baseline cannot be rebuilt from the log. It is as irreplaceable as any log object was before, except that a checkpoint can provide a new one, which a requested full sweep does.
It has its own prefix, so that nobody deletes it along with checkpoints. A round on 5 million files takes 23 to 24 s of processor time and writes 720 MB; [earlier-performance.md](../measurements/earlier-performance.md#erasure) has the runs.

## What else held values

- **Checkpoints.** An incremental checkpoint keeps a removed file's description until a merge happens to cancel it, which may be never. So each round rewrites the file index. Deleting all older checkpoints at once would make time travel
  replay up to a week of log, and waiting for the retention never ends on an idle table. They go early only where the replay from the baseline is at most 2,048 objects. That limit is a judgment.
- **Packs.** A periodic sweep would leave a window after each late write. A trailer that only grows, with conditional writes, closes it for one more GET in 16 objects, outside the commit path.
- **Files under open leases.** A removed file now goes at once, which also deleted the code that looked for such files when their lease closed.
- **Imported paths.** A directory such as `email=ann@example.com` is a value, so the path is replaced by the content hash.
- **Exports.** A reader's lease pins its version for 70 minutes. Only reporting it would make `purge` fail whenever a dashboard is open, so `purge` closes that one kind of lease.

## The schedule

The first plan rewrote a file at 21 days. An idle table is visited daily, though: one day's delay before the rewrite, 7 of retention, half a day between rounds and one more daily visit make 30.5. It is therefore 20 days, which raises the worst
case for 1.5 PB from 71 to 75 TB a day. Redacting 12 hours of log at once would take about half an hour at 32 requests in flight, so each object is redacted at a fixed age instead.

## Wrong guesses, and what found them

| Guess | Found by |
|---|---|
| A redaction is deterministic, so it needs no condition. | Reading the code for staged lists. An overtaken redactor finds the original deleted, and would write a reference to nothing. Spin and the simulation both catch it as a seeded bug. |
| Predicates can simply be cleared. | `verify`, within the first 20 seeds. The header depends on whether a lease had one, so an empty predicate stays. |
| A deleted staged list stays deleted. | Two of 2,000 seeds: a delayed copy of its upload stored it again. The first fix waited until all commits of the lease were redacted, and one of the next 12,000 seeds showed that this may never happen. |
| One pass suffices after a damaged manifest. | One seed: its parts are found only by listing, which ran before the round. |
| A new export starts at the head. | The search with Iceberg readers active. After a withdrawal, the export began at the oldest retained version, under a lease that looked harmless. |

One seed also failed in the simulation's own check, which expected partition values on a page of changes that ended below the baseline. After these fixes, 25,000 seeds passed, about half of them with erasure.
