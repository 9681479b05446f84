# An update during an upgrade gave its rows new ids

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A statement read a file before the upgrade had numbered it, and committed afterwards. The updated row lost the id that the upgrade had assigned.
- **Cause:** The upgrade removes and adds the same path. The planner saw no changed row, and kept the output with its null id.
- **Fix:** A path whose first row id has changed counts as a removal and an addition, so its rows are evaluated again. Restarting the statement would have failed beside an upgrade of many commits.
- **Test:** `InterruptedUpgradeTest.keepsTheRowIdsThatTheUpgradeAssignsMeanwhile`.
