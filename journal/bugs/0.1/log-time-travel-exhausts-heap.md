# Time travel exhausted the heap

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A server with a heap of 1 GiB ran out of memory after 177 sequential plans of older versions.

**Cause.** Each table kept 16 replays and 32 loaded versions, whatever their size, each with a log tail and its sorted copies.

**Fix.** `OldStateMemory` limits both caches of all tables to a tenth of the heap, and removes the least recently used entries.

**Cost.** An evicted version is replayed again. Loads in progress are not counted.

**Test.** `StateMemoryTest.freesTheOlderVersionsOfOneTableForThoseOfOthers`.
