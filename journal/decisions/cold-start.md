# Cold start

These runs used the handwritten S3 client. [The AWS SDK's client](s3-client.md) has since replaced it.

## Problem

A new process with no server must open a table and plan one partition, or append, in 0.9 s. An append
took 0.85 to 1.4 s, and a process without the launcher's class data archive much longer.

`experiments/scale/ColdStartTrace.java` prints every call and request, and `-Xlog:class+load` shows what
the CPU does between them. This is an append with the archive before the changes, at 0.1x, with a tail
of only 10 objects:

| ms | Activity |
|---|---|
| 0 to 283 | CPU: logging, the SDK's HTTP client and the catalog, one after the other |
| 283 to 357 | Round 1: the hint |
| 372 to 607 | Round 2: the hinted object and 32 probes. Sending them takes 130 ms of that. |
| 608 to 730 | Round 3: the manifest and the tail, then decoding and replay |
| 734 to 817 | Round 4: the create-if-absent probe, and a head probe that waits 45 ms for Protobuf descriptors |
| 826 to 890 | Round 5: the lease |
| 926 to 1026 | Round 6: the indexes of eight batch runs |
| 1036 to 1072 | Round 7: the commit |

A plan had five rounds: the first three, a head probe, and the parts. A request costs a new JVM about 3 ms
of CPU, and a connection, so the average tail of 70 objects cost more in CPU than in latency.

## Roofline

On `s3-standard` a GET has a median of 27 ms and a PUT of 60 ms. The slowest of ten GETs takes about 70 ms,
and a part of 1.4 MB needs 16 ms more. These are estimates from the profile.

| Round | Plan | Append |
|---|---|---|
| The hint | 27 | 27 |
| The hinted object, which names the checkpoint; the probes for the head | 27 | 27 |
| The manifest and the tail | 60 | 60 |
| The head probe (I8) beside the parts | 75 | |
| The create-if-absent probe, beside a head probe and the batch indexes | | 60 |
| The lease, which must precede the data files (I10) | | 60 |
| The commit | | 60 |
| Sum (ms) | 190 | 295 |

The create-if-absent probe cannot overlap the lease: on a store that ignores the condition, that write could
replace a log object. It cannot overlap the open either, because a reader must not write.

## Changes

All timings are from four cores of a shared 32-core virtual machine with a load average of 45 to 70, where
one program's time varied by a factor of two. So each figure is the median of ten ratios between adjacent runs,
at 1x: the time with that one change switched off, over the time with all on. Differences under about 0.07 are noise.

| Change | Plan, archive | Plan, none | Append, archive | Append, none |
|---|---|---|---|---|
| The first plan scans the known state during the head probe, and the batch indexes load during the first lease. Each saves a round. | 1.13 | 1.06 | 1.12 | 1.13 |
| Packs of 16 log objects replace the requests for the tail (67 objects here) | 1.14 | 1.06 | not measured | not measured |
| The SDK's HTTP client and signer start on two threads. "Off" starts both on the caller's; before, only the signer overlapped. | 1.10 | 1.22 | not measured | not measured |
| A thread appends to and plans a table in memory, which loads and links the classes | 1.07 | 1.20 | 1.05 | 1.09 |
| Batch maps are keyed by bytes, so no Protobuf descriptors are built | | | 0.97 | 1.07 |
| All of them: the previous commit over this one | 1.31 | 1.33 | 1.38 | 1.47 |

- The last row includes changes that were not switched off separately: 24 probes for the head instead of 32, a
  tail of up to 256 objects in one round, an append after a checkpoint in the archive's training, and
  `-XDstringConcat=inline`. In six earlier runs, that option changed a plan's median from 859 to 828 ms with the
  archive and from 1,308 to 1,399 ms without, which is noise; the best runs gained 59 and 28 ms.
- The early scan's result is discarded, so I8 holds as before. Skipping the probe after an open would miss a
  commit that was acknowledged between the two calls.
- `ColdStartRoundsTest` holds a plan to four rounds and fewer than 50 requests, and an append to six rounds.

The in-memory table was removed later. A library should not start a thread that computes in its user's process, and with the archive its gain was within the noise.

### Packs

One object with the whole tail would save one more round, but rewriting it at every 16th object writes each
log byte 4.5 times on average. Packs write each byte once more, cost one PUT per 16 objects, and reuse 16 keys,
so cleanup ignores them. A missing or invalid pack costs one round, and single requests for everything older.

## Rejected

**A signer of our own, on Apache's minimal client.** `experiments/s3-client/own-signer.patch` has it. Thread CPU in a new
JVM, in ms, three runs each:

| | First call, archive | First call, none | Next 128 calls, on 128 new threads |
|---|---|---|---|
| The SDK's signer | 134 to 158 | 254 to 299 | 162 to 236 |
| Only SHA-256 and HMAC | 42 to 49 | 64 to 85 | 62 to 81 |
| The SDK's HTTP client | 114 to 167 | 234 to 306 | 208 to 260 |
| Apache's minimal client | 44 to 51 | 79 to 111 | 107 to 133 |

With the two saved rounds, it cut a plan's median from 1,340 to 996 ms with the archive and from 2,218 to 1,654 ms without
(five runs, load average over 100). It matched the SDK's signatures and passed the contract on MinIO. It was committed and then
removed: signing, proxies and connection handling belong to a maintained library, and it could not be checked against Amazon S3.

**A list of classes to load ahead.** With that client, it gave 0.89 to 1.01 of the time, and the in-memory table 0.86 to 0.97.
Both together gave 0.79 to 1.02. A list goes stale, and does not link lambdas.

## Wrong guesses and failures

- I expected round trips to dominate. A cold plan used about 2 s of CPU on the loaded host, of which the JIT compilers took
  40 to 50%.
- Starting the SDK on two threads made SLF4J print a warning about intercepted calls in about one run of four. It is now
  initialized first, on the caller's thread. The table above predates that fix.
- The benchmark's cold append used a writer id that sorted before every batch run, so it could skip the lookup. It now uses a
  writer of the preload.

## Remaining bottleneck

Class loading and interpretation. With classes loaded, the same calls take 0.15 to 0.2 s more than the roofline. On the loaded host a new
JVM adds 0.3 to 0.5 s with the archive and 0.75 to 1 s without, much of it in the SDK before the first request. An application's own archive was not
measured. Against Amazon S3, each of about 30 connections also needs a TLS handshake, which no run here includes.

## Earlier figures

Before these changes, a plan took 0.59 to 0.77 s and an append 0.85 to 0.98 s after `kobalt.json`, on an 8-core machine of its own. On a log of a
million objects, at a load average of 10, they took 0.84 to 1.19 s and 1.10 to 1.38 s. The figures in `scale-runs.md` are from a much busier host.
