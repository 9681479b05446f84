# A burst beside 1,000 tables left appends unfinished

**Found by** model-made runs of `burst-many-tables.json` with all processes on 8 cores.

**Symptom.** 80 s after the burst, a third of the appends were still waiting. For 40 s, the busy table got one log object every 4 to 16 s, while the other tables were served.

**Cause.** To recognize a copy of a request, the commit loop scanned all open leases for each lease that it opened (since 33747120). The burst's 5,000 writers open their leases together,
so one round took seconds. Meanwhile their leases became too old for new appends, and they opened further ones.

**Fix.** A round builds one map from request ids to leases, at its first opening.

**Failed attempt.** On a starved host, the storage reads had seemed to be the cause. b8dc571e therefore gave the reads of commits priority, and searched for gaps by listing. Both are undone, with their tests:
the appends do not finish with them alone, and finish without them.

Each row is one run on 8 cores that no other job used, of a host whose other 24 cores were busy. No run had a violation.

| Code | Unfinished appends of 224,000 | Slowest append (s) | Unfinished plans of 24,000 |
|---|---|---|---|
| With priority reads and the listing | 69,795 | over 87 | 0 |
| The same, and the fix | 0 | 48 | 233 |
| The fix alone | 0 | 66 | 0 |
| The archive of 415927a1 | 0 | 60 | 0 |

**Limit.** The load before the burst already saturates those cores, so the backlog takes over a minute to drain, and most cleanup passes do not finish within the run.
A table whose head is a minute old sends 25 reads, and first loads start in arrival order. On a starved host, the reads of 1,000 tables can therefore still outlast a request's timeout.

**Cost.** A round that opens a lease visits the open leases once.

**Test.** `LeaseBurstTest`, which took 78 s without the fix and takes under 2 s with it.
