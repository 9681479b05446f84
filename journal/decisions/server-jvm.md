# The server's JVM options

## Problem

The launcher left the heap at the JVM's default, a quarter of the memory, and the manual told operators to size and pre-touch it themselves.
Every published figure used such options, so none described the server that a user gets.

## Options tried

Each row is one run of `restart-peak.json` on servers with 4 cores and 16 GB, with a profiler attached, before the routing fixes of
[many-machines.md](../measurements/many-machines.md). Recovery is the time from the first restarted server's readiness to the last half second with an append
p99 over 500 ms. The rows ran on different machines, whose speeds differ. The last three also had pre-touched heaps in the load generators.

| Heap | Compiler | Longest pause (ms) | Recovery (s) | Slowest append (s) |
|---|---|---|---|---|
| Grows from 4 to 11.6 GB | default | over 270 | over 49 | 52 |
| Grows | C1 only | 861 | 44 | 34 |
| Grows | less inlining | 506 | 42 | 39 |
| Fixed and pre-touched | less inlining | 156 | 21 | 19 |
| Fixed and pre-touched | default | 73 | 28 | 27 |
| Fixed and pre-touched | C1 only | 98 | 14 | not recorded |
| Fixed and pre-touched | less inlining (chosen) | 84 | 19 | not recorded |

**My first guess was wrong.** I started with a 4 GB heap that may grow, and no pre-touch, because I expected touching 11.6 GB to delay a
restart. It does not: a restarted server was ready after 5.3 to 6.2 s with it, and 5.1 to 6.4 s without. Only the first start on a new virtual
machine pays, 13 s, because the host must supply the pages. The growing heap takes those same faults inside the collector's pauses, and a pause
over 300 ms makes clients leave the committer.

**The compiler was a surprise.** In the profiles, C2 took 17 to 46% of a saturated server's processor time for the 40 s that I examined after
a restart, and still half of a lightly loaded one's after 40 s of load. The request path is long chains of futures and lambdas, which it inlines
into very large methods. `MaxInlineLevel=5`, `FreqInlineSize=70` and `InlineSmallCode=500` are the only values that I tried.

C1 alone recovered fastest, but its committer then stayed about 70% busy, against 30 to 40%. Less inlining keeps most of C2's gain. I did not
measure what it costs at the peak of a fully compiled server, so a dedicated server with eight or more processors keeps the JVM's default.

## When a server takes the machine

Three quarters of the memory is right for a deployed server and wrong for a laptop. A server that listens only on loopback has its clients on
the same machine, so it counts as sharing: it gets a limit from half of the memory, and touches nothing in advance. The servers of `cluster up`
divide that half. Any heap option of the user's turns the sizing off, since a mixture could put the initial size above the maximum.

The choice is made by a small Java class that the launcher runs first, because the JVM already knows every kind of container limit, and
`cluster up` needs the same rules. Percentages alone cannot express the fixed 256 MiB that a small container needs outside the heap.

## The collector, and the cost at capacity

A server with one core and a 2.8 GB heap ran `commit-overload-3x.json` once with each setting, at neighbouring commits. It committed 9,100 a second
with G1, 9,700 with the serial collector, and 10,200 with the serial collector and full inlining. I had expected G1 to cost far more on one
core, and had already written the exception. It stays the collector everywhere, because the serial one stops the server for each collection of the old generation:
up to 0.7 s with only 512 MB. I did not measure Shenandoah again; [ten-times-load.md](../measurements/ten-times-load.md) has its figures.

With a larger window, the serial collector later gained far more, and a server with one processor [now gets it](../measurements/commit-capacity.md#the-collector-and-the-window).

## Local clusters

With every process on eight cores, `burst-many-tables.json` left 4,547 of 224,000 appends unfinished when only the servers limited inlining.
With the limits in the load generator and the storage nodes too, all finished, so those have them by default. Giving the generator G1 and a
fixed, touched heap as well cut the slowest append from 38 to 11 s in one run. That is not a default, because it takes 7 GB at once. Runs of
this workload vary by more than these differences, so the evidence is weak.
