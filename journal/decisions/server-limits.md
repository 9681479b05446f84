# The server's request path and its memory

**Problem.** One 8-core server must answer 10,000 commits/s and 10,000 plans/s, and must refuse excess load instead of running out of
memory.

## Request path

Handlers never block, so they run on gRPC's transport threads, without generated stubs or a second pool. File lists stay one byte string
from the index to the socket. Commits and pings have their own connection, so that they do not queue behind plans. No alternative was
built, because the first version used about one core at the target rate.

One server process with 8 processors configured, `s3-standard`, 500,000 files, 3,000 handles, a scratch open-loop driver, 8 s per run, on a
shared machine with a load average of 18 to 33. No request failed.

| Load | p50 (ms) | p99 (ms) | Server CPU per request |
|---|---|---|---|
| 10,000 appends/s | 150, 149, 140 | 263, 277, 231 | 95 to 99 µs |
| 20,000 appends/s | 323 | 482 | 81 µs |
| 10,000 plans/s of 125 files, 1 s of staleness, no writes | 1.0, 1.3, 1.2 | 33, 388, 86 | 99 to 183 µs |
| the same, with the driver's heap allocated in advance | 0.6, 0.5, 0.6 | 87 (first use), 4.7, 6.5 | 99 to 149 µs |
| 10,000 linearizable plans/s | 45, 38 | 592, 68 | 107 to 122 µs |
| the same, with the driver's heap allocated in advance | 37, 37 | 69, 67 | 96 to 120 µs |

The long tails went away with the driver's fixed heap. With it, the server's young collections took 3 to 20 ms about every 2 s, which is
enough to explain a p99 near 5 ms.

## Memory

A limit on pending requests does not bound bytes: gRPC buffers a whole message before a handler sees it, and buffers a response until the
client reads it. A stream tracer therefore counts each call's bytes as they arrive, and refuses the call in mid-message when the budget
is spent. Messages under 8 KiB are exempt, so that large ones cannot starve appends.

| Version | Heap | Result |
|---|---|---|
| Count wire bytes; requests up to 16 MiB | 256 MiB | Survived 50,000 plans, 3,000 full scans and 100 literals of 10 MB. **One IN list of 2 million values (12 MB) caused an OutOfMemoryError.** |
| Count predicates at 24 times their encoded size; requests up to 4 MiB | 512 MiB | Survived the same bursts with 3 MB literals, 20,000 lists of 1,000 values, and 30 each of the largest IN list and the largest disjunction. An append during each burst took 52 to 189 ms. |

The wrong guess was that the wire size bounds the heap: a 6-byte value decodes to several objects. A call that is alone may exceed the
budget, since it could never be served otherwise, so one 4 MiB predicate needs about 100 MiB. That is why the manual asks for 512 MiB.
