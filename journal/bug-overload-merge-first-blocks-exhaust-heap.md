# The first blocks of a merge's source exhaust the heap

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A `merge` of 400 MB with 4 threads runs out of memory with a heap of 448 MiB, and sometimes with 512 or 700 MiB.
- **Cause:** From reading the code: `MaterializedSource` lets the splits' first blocks take a sixth of the heap, and they fill at the same time. Each then exists as a grown array, a sorted copy (`SortedRun`) and a clone (`HedgingObjectStore`).
- **Fix:** None. **The bug is open, and no fix was attempted.** A first block could be stored in pieces, by one thread at a time, and objects that are too large to hedge need no clone.
- **Test:** None. The failure depends on the timing of the threads and of garbage collection.
