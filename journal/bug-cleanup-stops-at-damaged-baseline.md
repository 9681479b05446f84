# Cleanup stops at a baseline that it cannot repair

- **Found by:** A model-made review of the manual of 0b923a3e.
- **Symptom:** If a table was dropped, or a lease had a predicate, around a damaged baseline, every cleanup pass fails. The manual expected that to end once the retention has passed that point. In the simulation, with a table that was dropped and created again, passes still failed after 54 days, and succeeded once the baseline was restored.
- **Cause:** `BaselineRecovery` undoes the entries before the next checkpoint, which holds neither the files of a dropped table nor the predicate of a closed lease. Its failure ends the pass. Why the failures outlast the retention is not established.
- **Fix:** None. **The bug is open, and no fix was attempted.** The pass could delete garbage without erasing, and report the baseline.
- **Test:** `DamagedBaselineTest`, an expected failure, covers the dropped table.
