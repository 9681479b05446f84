# The commit rate of a saturated server

## Problem

After the redesign of [overload.md](../decisions/overload.md), one saturated core committed 11,000 times a second, where `667468c` committed 19,400. With 60,000 writers
instead of 18,000 it fell to 6,500. Nobody knew why.

## Method

`experiments/overload/run-capacity` saturates a one-core server on a shared host, and gave the profiles. The same build varied there by a quarter, so the rates
come from `commit-overload-3x.json` and `commit-overload-10x.json` on separate machines. Each figure is one run.

## What the profiles showed

| Share of the core, with 18,000 / 60,000 writers | Cause | Change |
|---|---|---|
| 7% / 6% | The writer applied its own log object a second time. | It keeps the state that its round computed. |
| 5% / 8% | Each object copied a tree of all leases twice and walked it for reservations, and each lookup missed the processor's caches. Every transaction walked it again. | Leases are in sorted arrays, with a separate list of those that reserve. |
| 5% / 2% | A batch key was encoded up to six times, and looked up in two maps. | One map by writer |
| under 1% / 16% | A segment with over 8,192 writers has no maxima in its index, so each writer's first commit scanned two blocks of every run. | A cached block keeps its writers' maxima. |

Together, the first three cut the loop's serial work from 28% of the core to 18%, and a commit's processor time from 95 µs to 73 to 80. They were not timed one by one.
With all four, 60,000 writers commit 8,800 times a second and 18,000 commit 9,000, where the ratio had been 0.6.

## The collector and the window

That was still far below `667468c` on the same machines. I expected the idle time of a small window to explain it, and then the limits on inlining. Neither does alone.

| Collector | Inlining | Commits in flight | Commits/s | p99 of a quiet table (s) |
|---|---|---|---|---|
| G1 | limited | 4,096 | 9,000 | 2.2 |
| G1 | limited | 16,384 | 8,700 | 19.6 |
| serial | full | 4,096 | 10,500 | 0.9 |
| serial | limited | 16,384 (chosen) | 13,900 | 2.0 |
| serial | full | 16,384 | 15,000 | 1.9 |
| `667468c`: serial | full | no limit | 16,500 | 2.2 |

So a server with one processor now gets the serial collector, and no server has a smaller window than one with four. Two processors were not measured. The price is that a full collection
can make clients leave such a server, which costs time only. Why the two settings gain only together was not profiled; my guess is that larger groups save thread switches, while G1 copies every waiting request.

The remaining gap is format version 2's checks of each request (6% of the core, against 2.5%), the SDK's S3 client (8%, against 1%) and the limited inlining.

## One 8-core server

In one run of `commit-ceiling.json`, from four client machines, the server held 20,000 commits/s with a p99 of 285 to 645 ms in each half second, and finished 25,000 to 32,000 when offered more. The target is 50,000. The server was
only half busy, so the limit is the loop: it spends about 14 µs on a commit, the upload takes about 6 µs more, and the two do not overlap. With objects of 4 MiB, that allows about 40,000/s. Reaching the target needs
the next object to be decided during the upload. That is not built, and the run ended before its history check.

## Aligned writers

With 3,000 writers that commit at one instant, append p99 is 3.0 PUT p99s, against 3.3 for `667468c` and a target of 1.6, which is about 230 ms. The load generator sent its last calls 180 ms late:
one 8-core machine held all writers, and a call costs a warm client 70 µs. So this run bounds the server's share only from above.

The roofline on four cores, from the profile's costs: 25 ms to receive the calls, 40 ms of serial work in the loop, 15 ms to upload the object beyond a small PUT's 65 to 145 ms, and 10 ms to answer. That is 155 to 235 ms
with instant clients, so the target needs the loop to decide requests while they arrive, or to compress the object. Neither is built. [commit-latency.md](../decisions/commit-latency.md) has the earlier attempts.
