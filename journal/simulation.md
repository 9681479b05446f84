# Deterministic simulation

## Design

The production engine, router, client and cleaner run on one event queue. The choices that mattered:

- **The model watches the store, not the clients.** It applies each log object at the instant of its creation, so every
  answer and every DELETE is checked at once, against the exact head. No history has to be searched, and the first violation
  ends the run next to its cause.
- **Serializability is checked on rows.** Each transaction is a function from all rows to all rows. The client runs it on what it
  scanned; the model runs it on the head at the commit. The model has no conflict rule that could share a mistake with the product's.
- **Each seed turns off a random subset of operations and faults**, and draws cache, part and checkpoint sizes. Parts of 256
  bytes give a table of 30 files staged lists, tiers and eviction.
- **Workers start on aligned ticks.** A tick of 2 minutes gives 20-minute pauses and 40-minute merges at no extra cost.

A seed has about 25 versions and 18,000 events, and takes about 35 ms of CPU. A profile showed no dominant cost.

## What it found

| Found by | Defect | Fix |
|---|---|---|
| Seeds 370, 933, 1824 | A late PUT re-created a deleted checkpoint part, which no sweep removed | The full sweep judges checkpoint leases |
| Seed 1337 | The check was wrong: a drop closes leases under running writers, so late uploads need no fault | Such seeds end with a full sweep |
| Seeds 5521, 7465, 21073 | After the store's clock had been ahead, the search for a sound timestamp overshot the head, and leases never expired | It stops at the head |
| Seed 1083275, the only failure in the first 100,000 | A full sweep whose end the store stamped in the future made later sweeps skip all metadata | Such a time is ignored |
| `LeaseExpiryTest` | After a renewal timed out in an outage, the holder waited a sixteenth of its timeout, longer than the grace, and lost a live lease | It retries after 1 s |

No seed broke P1 to P4. A seed reproduces a failure only on the code that it ran on, since any change moves the random
draws, so each defect also has a scripted test.

## Lessons from the seeded bugs

- The first script counted any failing seed as a detection. Two were really the lease defect above. It now checks that
  the seed passes without the patch.
- Removing the pin check from the commit loop alone is not a bug that a run can show: a new pin is at the head, so it is
  never below a decision made earlier. The patch also removes the check from the cleaner.
- A stale batch lookup needs thousands of seeds: a batch must commit and reach a checkpoint during one slow GET.
