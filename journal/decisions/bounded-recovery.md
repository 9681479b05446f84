# Recovery in bounded memory

## Problem

A part that all checkpoints share has no replacement but the log. Replay kept every inline file list and
batch record on the heap, so a server smaller than its table died: `experiments/scale/Recovery.java` with
a 256 MiB heap and 5 million files ended in `OutOfMemoryError`.

## Options

| Option | Outcome |
|---|---|
| Rebuild only the damaged key range | Not built. It does not cover a lost manifest or batch segment, and each range is a pass over the log. |
| Publish intermediate checkpoints | Not possible: a published checkpoint must be newer than the current one. |
| Write unpublished checkpoints to the store | Not built. They need a lease, which needs the state that is being recovered, and readers may have no write access. |
| **Write private checkpoints to a temporary file** | Chosen. The same run finishes in 99 s. The ordinary checkpoint writer does the work, and checks each step against the log's digests. |

The file is unlinked at once, so a kill leaves nothing behind. One file with reusable pages avoids a
descriptor per part. Nothing closes it explicitly: scans of recent versions may still use its parts, so it
lives as long as they are reachable.

Private checkpoints stop below the sequence of the newest published one. Otherwise another process could
publish a checkpoint older than the private base, and the follower could not rebase on it.

The log's read-ahead also had to follow bytes: 128 objects of up to 4 MB exceed a small heap by themselves.

## Two more faults, found by reading

- Damage was recorded per manifest. During a long replay the committer publishes increments that inherit the
  part, so the recovered state would rebase on one and start again. Damage is now recorded per part.
- A standby that finds the damage rewrites the whole index, and would lose every race against a committer whose
  cache hides it. A repair now renews its lease every 2 s, which makes other checkpoint writers wait. No test
  forces this race.

## The full sweep

A killed sweep listed everything again. Its position now goes into a plain object and not into the log,
because a wrong position can only skip listings. An explicit sweep promises to find all garbage that exists
when it starts, so it continues from the position and then also lists the leases before it.
