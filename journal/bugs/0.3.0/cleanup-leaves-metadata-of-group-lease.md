# Cleanup left one metadata object of a group's lease

- **Found by:** Seed 5,406,199 of the simulation with groups, at 0889cb68. It has not been shown on real processes.
- **Symptom:** Without any fault, an object under `metadata/LEASE/` of a sequencer's closed lease remained after all versions that could need it had expired. No data file remained, and no read was wrong.
- **Cause:** A combined append staged its list, was refused for one member, and committed other files inline. The sweep of a closed lease skips the listing of `metadata/` if the lease looks like a stream's whose appends all committed.
  It saw that the last upload was unconsumed only if that upload had data files.
- **Fix:** The sweep also lists `metadata/` if a consumed upload holds files that no entry added, which every such attempt leaves. With only this change, the seed passes on 0.2.1. No other sweep skips a listing.
- **Test:** `GroupGarbageTest`. It is scripted, because any change of the order of events hid the bug from the seed.
