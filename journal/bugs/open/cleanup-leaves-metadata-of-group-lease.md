# Cleanup left one metadata object of a group's lease (open)

- **Found by:** Seed 5,406,199 of the simulation with groups, at 0889cb68. It has not been shown on real processes.
- **Symptom:** Without any fault, an object under `metadata/LEASE/` of a sequencer's closed lease remained after all versions that could need it had expired. No data file remained, and no read was wrong.
- **Cause:** Not traced. The lease's sweep kept the object, and the expiry of its group's version did not delete it. The run has no full sweep, and whether one deletes the object was not tested.
- **Fix:** None has been tried.
- **Test:** `GroupGarbageTest`, an expected failure.
