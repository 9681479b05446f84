# A new server ran out of heap without a request

**Partly open.** The reproduction, with a heap of 256 MiB, passed once on 4 cores, and then failed in 4 of 4 runs on 8 or 9. Reserving 48 MiB for each load still failed
in 1 of 3 runs, and was not kept. By reading, a reservation ends with the load, and a table cannot be discarded while
a request for it is pending, so the states that are in use have no limit. No test in the build shows the remainder.

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Its worker loaded the log tails of all idle tables, 16 at a time.
- **Cause.** Neither loaded tails nor loads in progress had a limit across tables, and an idle table never got a checkpoint.
- **Fix.** Besides [the limit on loaded states](bug-stress-idle-tables-exhaust-server-heap.md), each first load reserves 16 MiB of a fifth of the heap. Over the limit, a server writes a checkpoint of one idle table at a time, so that polls stop reloading its tail. Cost: a heap of 1 GiB loads 12 tables at once.
- **Test.** `StateMemoryTest.discardsPolledTablesUntilTheyHaveCheckpoints` and `loadsOnlyAsManyTablesAtOnceAsFit`
