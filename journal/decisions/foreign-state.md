# Paths from other tables, lost log objects and wrong clocks

A model-made review reproduced each problem here with default settings. None of the options was timed.

## Paths

Paths are relative and lease ids repeat across tables. A Flink savepoint pointed at another table therefore committed files that the table lacked.

| Option | Result |
|---|---|
| A table id in each name, checked by the commit loop | Files in existing savepoints have none, and a copied warehouse has the same id. |
| One HEAD request for each added file | Exact, but it adds a round trip to every append, and 50,000 requests to a merge. |
| A random tag in the names of one allocator, and HEAD only for other files | Chosen. An ordinary commit sends no further request. Each path grows by 3 encoded bytes, and `commitFiles` costs one round of HEAD requests for each 64 files. |

A missing file is not always a mistake: cleanup deletes the files of a committed batch after compaction. So the client then looks up the batch and
the lease, and still answers a retry with its original version.

## Lost log objects

The search for the head stopped at the first absent key. With object 6 of 13 removed, a new process read one row of four, and appended into the gap.

Listing the log on each open would be exact, but it is the slowest request, and would make reads depend on listings. The first window
already requested 24 keys and ignored the answers after the first absence. It now continues from the last object found, and the replay reports
what is missing. `ColdStartRoundsTest` passes with its unchanged limits of four rounds for a plan and six for an append. The open does wait for the slowest of the 24
probes, beside the loading of the checkpoint. Later probes stay narrow, because a wider window would multiply the requests of linearizable reads.

That left a process that was paused or idle while the gap formed: it wrote into the gap. Probing beside each create would notice only after the write, and a retry would then
find its own object and be acknowledged. Probing before each create adds a round trip to every commit. So a process repeats the search of an open if it has not confirmed the
head for a minute. It misses only an object that is lost within a minute of its creation, which is a store that is not durable.

`verify` missed a lost object because opening the table had cached its copy from a pack. It now replays through a second cache, and lists the log.

## Time travel

A writer raises its timestamp to its predecessor's only if that is under a minute ahead, so that one wrong clock does not misdate all later commits.
Timestamps can therefore decrease, and the search, which started from whatever was cached, gave version 8 in one process and 2 in another.

| Option | Result |
|---|---|
| Never let timestamps decrease | A clock that is 400 days fast disables time travel for 400 days. |
| Use the store's modification times | S3 truncates them to seconds, and a copy of the warehouse resets them. |
| A search that ignores the cache | One answer, but it can be the wrong one. It remains for logs that earlier releases wrote. |
| Each object names the last reversal | Chosen. The search is exact. It reads two more objects for each reversal after the requested time. |

A commit from a slow clock still counts as earlier than it was. The log cannot tell a slow writer from a fast predecessor.

## Direct fallback

A client whose servers were down ran any request itself, so a read token could drop a table. Turning fallback off for every client with a token
would have stopped all streams during a server outage. Instead, servers report the caller's rights with each description of a table, and the client runs
the server's own authorization code. This guards against mistakes only: whoever may write the log's keys can commit.
