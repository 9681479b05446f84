# cleanup-paused-pass-waits-for-hours

- **Found by:** The long simulation, with seed 20363 at commit aa95de82.
- **Symptom:** A cleanup pass that had been paused for 20 minutes then only polled the log for an hour.
- **Cause:** A pass that another one has overtaken waits for that one's next step, for three times its own last step. That duration included the pause.
- **Fix:** The wait is at most five minutes.
- **Cost:** Two passes whose steps take longer may delete the same keys twice.
- **Test:** `ConcurrentCleanupTest.resumesWithinMinutesAfterItsOwnLongPause`. Seed 20363 passes with the fix on the commit where it failed.
- **Also:** Seed 40736 of that run showed an error in the checker. It compared a refused append with the head, although the table had been dropped and created again while the refusal was in flight. It now compares with the version that the refusal names, which must belong to the same table and have a later field. A model tester checked that change, and proposed the last condition.
