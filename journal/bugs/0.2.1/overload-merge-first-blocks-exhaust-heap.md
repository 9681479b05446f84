# The first blocks of a merge's source exhausted the heap

**Found by** model-made tests of 0b923a3e.

**Symptom.** A `merge` of 400 MB with 4 threads ran out of memory with a heap of 448 MiB, and sometimes with 512 or 700 MiB.

**Cause.** `MaterializedSource` lets the splits' first blocks take a sixth of the heap, and they fill at the same time. Each then existed as a grown array, a sorted copy (`SortedRun`) and a clone (`HedgingObjectStore`).

**Fix.** `RunStorage.writeRuns` stores such a block in runs of the usual size, so only one run of each thread is copied at a time.

**Cost.** Up to three more runs for each split.

**Test.** `RunWriterTest`, which checks the size of the runs. The exhaustion itself depends on the timing of threads.
