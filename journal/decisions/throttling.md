# Working within S3's request limits

## Problem

S3 allows 3,500 writes a second for each prefix, and we assume that each key of a DeleteObjects request is one. Against a mock with that limit, every cleanup pass over 300,000 files failed.
It sent 64 requests of 1,000 keys at once, resent a whole request if one key failed, and ran eight steps of 100,000 files side by side, so none finished and none was recorded.
Reads made throttling worse too: 8 s of `SlowDown` caused 26 requests and then a failed Spark task, because retries ended after 5 s.

The limit is shared. A cleaner that finds it by exceeding it also throttles commits, and a p99 tolerates that for well under 1% of the time.

## The rate of deletions

| Option | Outcome |
|---|---|
| A fixed 2,800 keys a second | Not built. It is too slow for MinIO or a partitioned bucket, and too fast beside merges that use much of the limit. |
| The SDK's adaptive retry mode | Not built. It limits all requests of a client alike, commits included, and sees no failure of a single key inside a 200. |
| Additive increase and multiplicative decrease | Not built. A step small enough to exceed the limit only once a minute, 12 keys a second each second, needs 24 minutes to reach 20,000. |
| A decrease by a fifth, and growth with the cube of time | Chosen. The rate returns to the throttled one after 60 s, and is 2.4 times that after 120 s. Until the first throttling, the same curve runs 30 times faster. |

Only time spent deleting counts, so a client that deletes a few keys a minute does not accumulate a rate that it never tried. The price is that an unthrottled store takes about 17 s for
the first million keys. Steps now have 25,000 files and delete in turn, so each is recorded soon after its own keys are gone.

`experiments/throttling/run` deletes a million files beside 30 appends a second, on one four-core machine. Each row is one run.

| Setup | Keys a second | Append p99 before; during (ms) | Slowest append (ms) |
|---|---|---|---|
| One storage node, so one exact limit | 2,800 (80%); done in 357 s | 220; 199 | 340 |
| The same, on three cores of a busy host | 2,860 (82%); done in 350 s | 300; 203 | 627 |
| As the first, while the servers' own cleanup was also on | 3,000 (85%) sent; 80% done when the run ended | 212; 207 | 879 |
| Three storage nodes, each with a third of the limit | 1,600 (46%); 63% done | 191; 208 | 841 |
| Three storage nodes with one limit, on three cores beside builds | 2,790 (80%); done in 358 s | 856; 214 | 1,184, before the deletions |
| The same, beside only an idle-priority build | 2,720 (78%); done in 368 s | 1,471; 207 | 2,022, before the deletions |

The third row was a mistake in the setup. It sent about 1.1 million keys to delete 0.8 million, so I infer that two cleaners shared the limit and deleted the same files.
The fourth is a miss that I had not expected. A node's share is eleven requests a second, and the client chooses endpoints by requests in flight, not evenly, so the busiest node
sets the rate. S3 has no limit for each endpoint, so the client was not changed. The simulator was: each node now asks the first one, during the request's simulated latency.
The later rows have that accounting. Their p99 before the deletions is no useful baseline, probably because six JVMs were still warming up on three cores.

## Concurrent passes

Two passes do repeat each other, because each read the log's progress only when it began.

| Option | Outcome |
|---|---|
| A lease on cleanup | Not built. It needs a new log record, and a killed pass would delay the next. |
| Skip the steps that the log has recorded | Not built. The later pass would catch up, and then repeat each current step. |
| End a pass that was overtaken | Not built. `purge` would return before the files are gone. |
| After repeating a recorded step, wait for the other pass | Chosen. It waits three times as long as its own step took, and then resumes. In the simulation's test, at most 2 of 20 steps are repeated. |

The cost is one read of the head after each step but the last. A step never splits a commit, so two passes still both delete the files of a single large one.

## Retries and hedging

A throttled request now waits 0.1, 0.4, 1.6 and then 6.4 s, less up to half for jitter, for 30 s in all. The first delay is short because a commit that meets the end of one busy second should
not lose more. Eight seconds of `SlowDown` cost at most seven requests. A hedge adds load exactly when requests are slow, so none is sent for 2 s after any throttling.
