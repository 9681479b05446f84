# A burst beside 1,000 tables leaves appends unfinished

**Still open.** Two causes are fixed, but the workload does not pass.

**Found by** model-made runs of `burst-many-tables.json` with all processes on 8 cores.

**Symptom.** On 8 cores that other jobs also used, a server sent about 270 storage reads a second, with over 10,000 queued. The busy table committed almost nothing, and calls ended with their timeouts.

**Causes.**

1. The reads of a commit waited in one queue behind the probes of all plans.
2. A table whose head is a minute old sends 25 reads to search for a gap. For 1,000 tables that takes over a minute at that rate, so the results expire before they arrive.
3. Open: a server reads every log object of each table that it plans, in windows that overshoot. The plans alone saturated these cores before the burst.
4. Open: first loads start in arrival order, so a commit's load waits for those of all earlier plans.

**Fix.** `TableStore` gives a table with waiting commits a separate queue of reads, which `PriorityReads` keeps short. At most four tables search for a gap by probes at one time; the others use one listing, and probe if that fails or takes 20 s.

| Change, each added to those above | Unfinished appends | Unfinished plans |
|---|---|---|
| None | 82% | 94% |
| The listing, and priority without a limit. Nearly all tables then had priority. Other tests shared the cores. | 95% | 80% |
| The limit of `PriorityReads` | 72% | 68% |
| None, but a run of 330 s whose plans end at 120 s, beside a build and other tests, and mostly at a lower process priority | 93% | 31% |

Each row is one run, on a host with a load average of 60 to 200 on 32 cores, so the rows do not prove a gain. No run reached its history check, and none showed a recovery.

**Not run.** `plan-overload.json`, and 2,000 Iceberg loads a second.

**Cost.** A delayed log read may be sent twice. Priority reads and listings each have their own permits of `ReadLimiter`.

**Test.** `ReadBacklogTest`, whose `commitsWhilePlansLoadManyOtherTables` is expected to fail, and `S3FailureTest.sendsAPriorityReadWhileOtherReadsWaitForAPermit`.
