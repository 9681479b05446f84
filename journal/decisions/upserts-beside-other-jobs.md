# Upserts beside appends, merges and compaction

The target is 0.3 / 0.6 s for 300 upsert streams, and a p99 of 1.5 s beside appends and merges. **Both are missed.** The mixed run is now valid.

Each cell is one model-made run of the engine benchmark on 32 dedicated cores, with 20 million rows in 20 days, 10 upserting processes and 60 s of load. All but the first row had timers in the servers.
The runs were not repeated, so differences of 15% are noise. Times are p50 / p99 in seconds. Each row includes those above it.

| Change | `upserts`: upsert | Plan | `mixed`: upsert | Java append | Large merge, p50 | Valid |
|---|---|---|---|---|---|---|
| Before | 0.64 / 2.7 | 1.8 / 5.7 | 4.4 / 9.8 | 0.52 / 1.1 | 61 | no |
| 1. Rows are copied in bulk; appends wait up to 1 s for a group; the combiner feeds the index | 0.57 / 1.6 | 2.0 / 5.9 | | | | |
| 2. Row ids are predicted; no early upload beside appends; leases open in tens; loads skip groups' versions | 0.60 / 1.4 | 0.96 / 3.1 | 1.2 / 3.7 | 0.61 / 1.5 | 63 | no |
| 3. Small compactions pass turns; a group grows after its predecessor's conflict | 0.51 / 1.7 | 0.94 / 1.9 | 0.82 / 6.5 | 0.52 / 1.5 | 54 | no |
| 4. Loads list no delete files; rewrites do not make a turn delay groups (on a contended host) | | | 1.0 / 6.9 | 0.58 / 1.7 | 56 | yes |
| 5. A turn gets a hold beyond the budget, of twice its last round | 0.53 / 1.3 | 0.64 / 1.1 | 1.5 / 10.0 | 0.67 / 2.3 | 26 | yes |

After the last run, the turn and the long hold of step 5 were limited to statements that have run for 5 s and five rounds. That was not measured.

## What each change gained

Changes in one row were timed together, so the attribution rests on the timers and counts.

- **Step 1** cut the p99 of `upserts`. Encoding a group now takes 24 ms. With step 2, the mixed median fell to a quarter.
- **Predicting row ids** gained no latency that a run could show: the early upload had rarely been skipped, against our guess. It remains because it is one path for all groups.
- **Skipping versions** halved the plans' time. A load had converted the vectors of up to ten versions, one after another.
- **Compactions that pass turns** kept the mixed run at 250 files until its last 10 s, instead of 1,164. Before, 243 of their requests waited for statements.
- **Not listing** cut an export's update from 537 to 403 ms. It costs 690 more HEADs and 720 more GETs a second, and the month's requests rose from $8,000 to $10,600.
- **Step 5** fixed a starvation that validity does not check: large merges had committed only as the load ended. Their rounds stay at 1.1 to 2.6 s, because each reads keys from every large file again,
  and compactions took the whole hold budget. Now each stalls all writers once, and upserts take up to 4 or 5 s around it. The median upsert rose for that reason too.

## Profile and roofline

Medians of the last `upserts` run, in ms:

| Phase | Measured | Limit |
|---|---|---|
| Waiting for half a cycle | 95 | 50 |
| Lookups, scan, search and vectors | 38 | |
| Encoding | 27 | |
| The slowest of nine PUTs | 100 | 100 |
| Checking the prediction | 22 | |
| The commit | 87 | 65 |
| The client and the forwarding | 47 | |
| Sum | 416 | 215 |

The remaining 110 ms of the median, and the whole tail, come from compaction. It took 34 holds in 60 s. Each has a GET and two PUTs (210 ms), and the refused group then needs the same again (250 ms).
So 0.6 s is out of reach while compactions commit by holds.

## The cost of a group, by table size

`experiments/upserts/BatchCost.java` commits groups of 5,000 uniform keys to a sorted table of four columns, in memory and without compaction. It ran on the sequencer of step 2, on a busy host.
Each cell is the mean of groups 61 to 120, in two alternating runs after one that warmed the JVM.

| Rows | Processor time, ms | Reads | Bytes of rows | Bytes of deleted positions |
|---|---|---|---|---|
| 10 million | 143; 128 | 0 | 47,854 | 92,608 (1.9 times) |
| 100 million | 126; 128 | 0 | 52,539 | 86,496 (1.6 times) |

So the cost is flat while the index fits the heap. A billion rows were not run, the parts of older vectors cost more, and the figures exclude the export's delete files.

## Open

- The sequencer could commit compactions in its own pipeline, where it has their vectors in memory. By calculation, that hides the whole stall.
- In the last two mixed runs, the p99 comes from the first 15 s, in which upserts took 7 to 10 s. Two earlier runs had at most 2.5 and 4 s there. The cause is unknown; cold JVMs are a guess.
- A statement's round would be short if it kept the source row of each match.
- The export still writes a whole delete file for each changed vector, on both servers.
