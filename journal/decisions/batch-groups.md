# Groups of batches

A sequencer applies the upserts of hundreds of streams and writes one set of files for all of them. Each stream still needs exactly-once commits and its own outcome,
but an entry had one batch id. All measurements here are model-made, on a machine that other work was overloading.

## The encoding

`experiments/group-encodings` encodes a group in both ways and replays it. The replay time is the thread's processor time after warm-up.

| | One entry with members | An empty entry for each member |
|---|---|---|
| Bytes for each member | 82 | 92 |
| Replay for each member | 0.33 to 0.34 µs | 0.53 to 0.58 µs |
| Log at 300 and 2,000 members a second | 2.1 and 14 GB a day | 2.4 and 16 GB a day |
| Versions a second, at five groups a second | 5 | 305 and 2,005 |
| Earlier releases | stop at the table | can read it |

Bytes and time do not decide it. Versions do. With empty entries, every version inside a group has the files of the whole group but only some of its batches, so time travel, restore
and the search for undone batches would each need a rule for them. A transaction that advances, a streaming source and the export would page through 400 times as many entries, and the commit loop's limit of
8,192 unchecked entries would pass in four seconds. With members, none of those changes. The price is a reader feature.

A single append pays for one more map and the test for features. In six alternating runs on a memory store, it took 45 to 58 µs of processor time in release `6a28fa52` (median 46), and 44 to 65 µs with groups (median 48).

## Cold lookups

After a failover, the committer knows no writer's highest batch. It looks up all unknown keys of a request at once, outside the loop. The segments' indexes hold each writer's highest record, so the lookups share their reads.
With 100 ms for each ranged read, a cold group of 300 members took 121 to 123 ms, and one of 2,000 took 125 to 252 ms, with three or four reads. Warm groups took 5 to 19 ms.

So there is no bulk lookup for sequencers. They commit at once, and the refusal names every duplicate. Only a rerun pays for a second computation.

## A refusal must be final

- **A missing predecessor can arrive later**, and a delayed copy of the refused request would then land. Answering "retry" would make a writer with a lost predecessor wait forever.
  The predecessor must therefore be at or before the request's read version, which no later commit changes. A blind append sends the highest version that it has seen, and sends again by itself if that was too low.
- **A mismatch with an earlier member is not final**, because that member may never commit. Its outcome is unknown. Seeded bug 7 of the Spin model shows the violation.
- **A rejection holds for one copy**, since servers may differ in their tokens. If the next attempt had the same generated batch id, it could be acknowledged as a duplicate of that copy, with other files. So each list of members gets a new id.

## Who may name a principal

A sequencer authenticates its writers, so the log must take its word. Forwarding the writers' tokens would put them into the inbox. A new right would need configuration on every cluster.
An administrator can already use any lease, so that right suffices, and the entry keeps the caller's own principal beside those that it names.
The first version threw from the code that stamps the principal. The transport reported that as an unavailable server, and the client retried for two minutes. It is now part of the request's required right.

## Features

An old server would log an entry with members and ignore them. A check of the server's version before the commit would race with failover, so such a request uses a method and an inbox field that old releases lack.

## Holds against a sequencer

Any deletion denied a hold, so every statement and compaction beside a sequencer reserved a turn. A prototype sequencer took 30 batches a second on 2 million rows. The cells have the upserts' p99 in seconds, over two runs, or one for the middle design.
The machine's load average was between 30 and 130, so only large differences mean anything.

| Beside | Before | Holds, until two or three are lost | One hold, if the round fits the driver |
|---|---|---|---|
| Nothing | 0.6 to 0.9 | 0.7 | 0.9 |
| Two one-user deletes | 1.1 to 1.5, turns | 0.7 to 0.9, holds | 1.0 to 1.2, holds |
| Two merges of 200,000 keys | 1.7 to 3.4, turns in round 3 | 3.7, a turn in round 5; 1.8, a hold in round 10 | 1.6 to 3.4, turns in round 3 |
| A compaction | 1.2 to 1.3, a turn | 1.1, a hold | 1.3 to 1.9, a hold |
| A sorted compaction | 2.2 to 2.8, a turn | 3.0, a turn | 2.3 to 3.1, a turn |

The guess that holds are always better was wrong. A turn also ends with the commit, so it costs one round. A round that is longer than a hold loses that hold, and stalls the streams for nothing each time.
The merges took 11 and 16 s instead of 6 or 7. So a job tries a hold only for a small round, and only until it loses one.
A sorted compaction reads its row ids again in each round, which outlasts a hold. Keeping its permutation would cost 4 bytes a row, and has not been tried here.
