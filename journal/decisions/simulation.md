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

## Review of two relaxed checks

This is a model-made review by an author who wrote neither change. Both concern only the final check that no garbage remains. Neither
touches the check of each DELETE, so neither can hide lost data.

**Seeds that may drop the table end with a full sweep: justified.** A drop closes the leases of running writers, so an upload can
arrive after its lease was listed without any fault. The manual promises to delete such an object only in the next full sweep, so the
first check demanded more than the contract. That check was never committed; the review rests on `mayNeedFullSweep` and on reading the
cleaner, and does not reproduce seed 1337. The change affects only seeds with one cleaner, no faults and drops enabled, about 1%.

It can now miss a drop that fails to trigger its own sweep, and a lease closed by a drop that the incremental sweep skips, because the
forced sweep deletes both kinds of garbage. `CleanupTest.deletesADroppedIncarnationAfterTheRetentionPeriod` covers the first. The review
found no test for the second, whose cost is a leak until the next full sweep. Since about 90% of seeds have faults and also end with a
full sweep, the remaining 4% or so are the only random test that incremental cleanup is complete.

**Metadata may leak after the store's clock was 400 days behind: not as strict, and now narrowed.** The old check was not wrong. Commit
1a5282b changed the product, so that a requested full sweep also skips metadata stamped over 7 days before the previous sweep, and relaxed
the check to match. The bound is reasonable: servers request a sweep weekly, and without it each one follows the log back to the oldest
staged list. The price is a real leak that no option removes. It wastes space only, and needs a store clock that is over 7 days behind.

The exemption was also wider than that leak: in such a seed it excused every metadata object, including those with a correct timestamp. It
now excuses only objects whose own timestamp is over 7 days old, and seeds 1,000,000 to 1,099,999 pass with it. The narrowing only adds
failures, and has had no second review. The check can still miss a backdated object that an incremental sweep should have deleted.

## Second review: both exemptions are gone

This is a model-made review by an author who wrote neither the relaxed checks nor their narrowing.

The narrowing was correct as far as it went: it excused only objects stamped over 7 days earlier, and could only add failures. It was not
as strict as the manual's promise that cleanup leaves no garbage. It still excused a real leak, and beside it stood a wider exemption that
the first review left alone: after any damage to any checkpoint object, every key under `metadata/` could remain.

Both leaks came from the full sweep's filter by modification time, which bounded its search of the log. Without that filter, each sweep
would follow the log back to the oldest staged list. The sweep now stores a digest of each lease that has only staged lists, and searches
for the others, so no timestamp matters. The final check has no exemption. After damage, a seed first publishes one more checkpoint and
commits once more, because nothing tells which older parts a lost manifest still uses until retention has passed it. Each leak has a
scripted test in `FullSweepTest`, which fails with the old sweep. Seeds 2,000,000 to 2,019,999 pass.

Ending seeds that may drop the table with a full sweep stays justified. The gap that the first review named, a lease that a drop closes and
the incremental sweep skips, now has a test: `deletesTheOrphansOfALeaseThatADropClosed`.

## Third review: the changes from 6976b05 to 4fee845

This is a model-made review by an author who wrote none of the changes. It read the changes to the product against P1 to P5, and the
changes to tests, checkers and the benchmark's measurements for relaxation. It read the import's file readers only in part, and not the
changes to `data`, `cli` and `flink`.

**One wrong answer, in Spark.** A split of a row group starts inside a page, so the decoder must skip values. After a skip, Spark 4.1.4's
vectorized decoders of `DELTA_BINARY_PACKED` and `DELTA_BYTE_ARRAY` return wrong values without an error: 15,613 of 50,021 dates and 34,630
nested strings in an imported version 2 file. Page filters skip in the same way, and did so before these changes. A row group with any encoding
other than plain, dictionary or RLE is now neither divided nor filtered by page. `SplitEncodingTest` compares 19 column types with Parquet's
own decoders. Its first version compared with Spark's vectorized reader, which itself misread that file's strings from a local path.

**The extra checkpoint and append after damage: justified.** Those seeds used to excuse every key under `metadata/`, and now excuse none, so
the check became stricter. The two steps hide one leak, which [the manual](../../docs/reference/cleanup.md) states: a table that stays idle keeps the parts
that a lost manifest made obsolete. Because the checkpoint is requested, the final check also cannot show that a repair starts by itself;
`RecoveryTest` in `core` does.

**No other check is weaker.** `staysOnASlowServerThatAnswersPings` now allows copies to a second server, which is the new contract, and
requires that the first one still commits. The benchmark's cold append now uses a writer that has a history, which is more work.

**What random seeds reach.** With JaCoCo, seeds 0 to 599 executed 1,478 of the 1,658 changed lines of `core` and `client` at ce5a0bc, which
include packs, yielding, burst gathering, read-back, spilling recovery and the metadata sweep. The tables are too small for several cleanup
steps, stored sweep progress, a full read window and indexes of batch segments. So the review lowered those constants in a copy, to one file a
step, one page a progress record and one read a window: seeds 0 to 3,999 passed, and so did 4,000 to 6,999 with batch blocks of 48 bytes as well.
That was done once, and is not part of the build. Lease ownership and the real thread pools are outside the simulation, and have their own tests.

## Fourth review: the changes from 4fee845 to 58a0321

This is a model-made review by an author who wrote none of the changes, except for its own three fixes, which have had no second review.
It judged the changes to tests from b2143c6 on.

**One hang.** `HeadReadGate` delayed a handle's new head reads behind a read that had been invalidated three times, but not its commits,
which raise the handle's version too. With steady appends on a shared handle, a plan slower than a commit was repeated without end, and
the handle's other head reads waited behind it with no timeout. Commits now wait at the gate as well. That is an exception to "reads never
block commits", within one handle. The alternative, to deliver the older version, would weaken P2. The other two fixes are in
[specification-review.md](../bugs/reviews/specification-review.md).

**No check is weaker.** The simulator's admin client now retries while one copy of a call is silent, which changes no rule or limit. The
benchmark's digest queue is bounded, and runs the excess on the delivering thread, so every answered plan is still checked.

## The checks at 58a0321

All seeds but 44 were chosen before the first run. The model check, all 25 seeded bugs, simulation seeds 3,000,000 to 3,099,999, the
connector fault test with seed 7, and the promise check with seeds 42, 43 and 44 passed.

The promise check with seed 41 failed `PROGRESS`: one client exited with code 129, which is SIGHUP. The run had been started in the
background, and its shell exited after 100 s.

- The client was under the SIGSTOP fault, yet wrote to its history 3 s before the harness sent SIGCONT. Its last write was 100 s after
  the start of the run.
- Neither the product nor the harness sends SIGHUP or exits with that code.
- With two `sleep` processes started in the same way, the stopped one died of SIGHUP when the shell exited, and the running one survived.

So the cause was the way in which the run was started. The seed was not run again, and counts as failed. Seed 44 ran in the foreground.
