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
- **Still open:** The script passed once, with eight commits in 121 s. It failed three times on later builds: twice with no commit in 150 s on a saturated machine, and at bfda4453, with its two cores to itself, with commits only after 117 and 133 s. The cause of that late first commit is unknown. There is no expected-failure test.
