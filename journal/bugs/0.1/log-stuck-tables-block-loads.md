# Throttled tables kept another table from loading

**Found by** a model tester, as a lead.

**Symptom.** With the store throttling the prefixes of 30 tables, a server with a heap of 1 GiB took 7.2 s to open an unrelated, empty table. After the fix it took 5.6 s, but the machine was saturated, and I ran no control. Only the tests in virtual time show the effect.

**Cause.** Each first load holds a permit of `StateMemory` until it ends, and the retries of failed loads took all permits again.

**Fix.** A load reads the hint before it takes a permit. The retry of a failed load has bulk priority, which leaves a quarter of the limit free.

**Limit.** Tables whose hints are readable can still take all permits for one attempt each. Releasing a permit after a timeout would remove the memory bound on a slow store.

**Test.** `StateMemoryTest.loadsATableWhileTheStoreAnswersNoRequestOfOthers` and `loadsATableWhileOthersRepeatFailedLoads`.
