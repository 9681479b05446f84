# Direct writers collapsed on a throttling store

**Found by** a model tester: at 150 storage requests a second, 60 direct writers fell from 13 commits a second to one.

**Symptom.** In a simulation of that case, 52 of 2,160 appends failed, and the median took 17 to 41 s. A store that queued the excess instead of refusing it lost none.

**Cause.** `Pacing` derived its delays from request times. A throttling store answers some requests at once, so those writers kept probing at the full rate, and competed with the committer.

**Fix.** After about three refusals within seconds, a direct writer waits 3 s between probes or polls, and at least 10 s for the committer. In three simulated runs with a timeout of 20 s, one of 5,400 appends failed,
for a reason that I did not trace, and the median took 6 to 19 s. Delays of 4 and 5 s were no better, and timeouts of 10 to 30 s gave equal results on one seed.

Against a storage node with that limit, 60 catalogs in one JVM committed 0.8 to 2.2 appends a second before, and 5.0 to 7.2 after. Both returned to 13 within 15 s of its end.
An earlier run of the fix, on starved cores, gave no result.

That version recovered too slowly, and failed `keepsCommittingWhileReadsAreThrottled`. The delays therefore end 7 s after the last refusal. I measured that only in the new test,
where 190 of 200 appends finish in time, against 149 without this limit and 98 without any fix.

**Cost.** Contended direct commits take seconds for up to 10 s after the throttling ends. The signal covers all tables of a catalog. Servers ignore it.

**Test.** `DirectOverloadTest.keepsCommittingWhileReadsAreThrottledToAFractionOfTheDemand`.
