# nightly-concurrent-merges-starve

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** Of eight Spark merges beside 30 appends a second, on two cores and with 0.3 s of extra storage latency, 0 to 2 committed in 150 s. The others neither committed nor failed.
- **Cause:** All turns ran and expired together, and a renewed turn lost its position. Waiting statements ran rounds, which slowed the first one. Their turns kept compaction out, and holds started at 0.6 s whatever the rounds took.
- **Fix:** `ContendedCommit` serves statements and sequencers. A turn is short, is renewed in the background, and keeps its position, which the committer logs. A refusal says how many reservations precede the request,
  so a waiting statement only polls. Slow statements wait outside the queue, so compaction and short statements commit between them. A hold lasts three rounds, and precedes all turns.
  A statement fails after three rounds that would exceed the reservation without the process's other statements. Compaction no longer resets that count, and rounds of tasks do not raise it while the driver can take over.
- **Rejected:** Starting a turn's time when it becomes the first: twenty killed statements would block compaction for ten minutes. Ordering turns by lease id: compaction would wait for the whole queue.
  One try of a 0.6 s hold after a long round that shrank: nine such holds were lost in one run. A fixed turn of 30 s: the last of twenty merges needed longer to catch up, so a turn now lasts as long as its statement has waited.
  Compaction keeps its position in the queue too. Taking the turn only after two long rounds: the first of eight merges then committed after 50 s instead of 19.
- **Cost:** A turn writes a log record every few seconds. A statement no longer gives up its turn for a large redo, and its turn may last 2 minutes instead of 30 s. Appends wait for each slow statement's last round.
  Twenty such merges on two cores all committed within 502 s, with appends at 0.19 s at the median, 0.97 s at p99 and 1.6 s at most.
- **Test:** `WriterDelaysTest`, and `HoldTest.servesTurnsInOrderLongAfterTheirTimeout` with the seeded bug `turn-loses-priority`.

## The second cause

With ordered turns the script passed once, in 121 s, and then failed four times with 0 to 2 commits. Timelines of the rounds and thread dumps showed that no turn was involved: the first rounds alone took 60 s.

- **Cause:** Each statement read every appended file itself, so eight needed 240 requests a second, of a process that could send about 70. And over 250 files, however small, went to Spark's tasks.
  Each of a round's 16 tasks waits for its vectors, reads and uploads in turn, so eight rounds of 1,300 files took 40 s in 16 slots, and met 1,200 new files. The driver takes 7 s for them.
- **Fix:** `SharedFileCache` gives the statements of a process one read of each small file. `FileChange.getDriverWeight` lets the driver take 4,000 small files, also in the join of a source that reads its target.
- **Failed attempt:** With the cache alone, five of eight committed in 150 s, the first after 93 s.
- **Cost:** The cache takes up to a 32nd of the heap while statements run. Appends wait for each merge's last round, as before.
- **Test:** `SmallFileBacklogTest`.

| On two cores | First commit | Last commit | Appends: median, p99, slowest |
|---|---|---|---|
| Eight merges, before | none in 150 s | | 0.30, 1.0 and 1.6 s, with no hold |
| Eight merges, three consecutive runs | 7, 20 and 36 s | 51, 74 and 85 s | up to 0.24, 2.9 and 3.7 s |
| Twenty merges | 43 s | 183 s | 0.21, 1.9 and 3.3 s |

The [merges of the engine benchmark](../../measurements/cost-of-the-fixes-to-0.2.0.md) are still slower at 28b5622b than at 0b923a3e.
