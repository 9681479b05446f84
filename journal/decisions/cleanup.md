# Cleanup that follows the garbage

## Problem

A full listing of 5 million files takes about 20 minutes, so a pass cannot list the table. It must also be safe when
paused for a day, and a one-shot command must make progress with no memory of earlier passes.

## Decisions

**No state outside the log.** The first plan kept observed marks in a long-lived cleaner, which a command-line pass
cannot do. Instead a pass marks, waits for the grace and closes in one call, and deletes other garbage meanwhile.
That needs a short grace (20 s), so the lease is marked late, at its timeout minus the grace, and not at half of it.

**Removed files under an open lease.** Nothing under an open lease is deleted, yet a stream's file can be compacted and
expire while its lease is open.

| Option | Outcome |
|---|---|
| Hold the progress record back | Rejected: one lease that lasts days makes every pass repeat days of work. |
| Write the skipped keys to an object under the lease | Rejected: one PUT per open lease and pass, as many as there are appends. |
| When the lease closes, read the garbage chain over its lifetime again | Chosen. It costs nothing when retention is longer than a lease's life, which is the default. It required restores to be in the chain. |

Two racing cleaners can each leave such a file to the other. The full sweep finds it.

**Orphans by digest.** Finding a lease's committed paths would mean reading the log over its lifetime. The lease keeps the
sum of its committed keys' hashes, so the usual listing is confirmed with no read. A deletion breaks the sum, which
costs a read of the log, but only when retention is shorter than a lease's life.

**The full sweep uses Bloom filters**, 3 bytes per retained file against 8 for sorted hashes. A false positive only keeps
an orphan, and the next sweep has another salt.

## Wrong guesses

- "A consumed metadata upload holds no garbage." A hedged PUT can land after its part was superseded and deleted. The full
  sweep now judges checkpoint leases by the oldest retained checkpoint.
- "A timestamp in the future means that my clock is wrong: stop." One object stamped by a store that was briefly a year
  ahead would have stopped cleanup for a year. The pass now compares the clocks, and uses a later object.
- "The store's clock is enough for retention." A store that was briefly behind would expire those versions at once. The
  writer's timestamp must now agree.
- Listing 32 leases at a time was too slow for 3,000 writers with 30 s leases (75 closures/s): passes took over 17 s. Raising it
  to 256 changed nothing, because the S3 client ran listings and deletions on the same 32 threads.

## Keeping up

With 3,000 writers, cleanup deleted only 0.2 to 0.6 of the overdue files, and 0.75 on `kobalt.json`, where one pass took 46 s.
Four changes went in together, so their separate gains are estimates from the request counts:

| Change | Expected gain |
|---|---|
| Listings get 256 threads of their own in the S3 client | 75 leases a second at 0.6 s each needed 45 threads, and had 32 |
| A lease of plain appends skips the listing of its metadata prefix | half of all LIST requests |
| A listing of several pages is split into key ranges | with four, a 50,000-file merge's lease takes 14 rounds instead of 50 |
| Removed files are deleted beside the lease sweep, not after it | deletions no longer wait for the slowest listing |

Afterwards, on 8-core machines, the ratio was 1.0 on `failover.json` (3,000 writers) and on `transactions.json`, whose passes fell
from 26 s to 4 s.

The first version used 16 ranges, and that cost more elsewhere than it gained. The leases of several merges close together, so
about 80 full pages were requested at once, and the simulator stalled every other request. On `kobalt.json`, with everything on one
8-core machine:

| Ranges | Deleted ratio | Append p99 (ms) | p99 of one PUT (ms) |
|---|---|---|---|
| 16 | 1.0 | 1219, 1246, 316 | 713, 714, 258 |
| 4 | 1.0 | 239, 292, 220, 221 | 151, 176, 145, 160 |

The first three runs of each row used the same three machines, one row after the other.
