# stress-log-tails-exhaust-heap-at-start

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A new server ran out of heap without a client request, because its worker planned all idle tables, 16 at a time.
- **Cause:** Neither loaded log tails nor loads in progress had a limit across tables, and an idle table never got a checkpoint.
- **Fix:** Besides [the limit on loaded states](stress-idle-tables-exhaust-server-heap.md), each first load reserves 16 MiB of a fifth of the
  heap, and over the limit a server checkpoints one idle table at a time. That alone failed on 8 cores, also with 48 MiB: a heap dump showed nine
  tables that pending reads kept from being discarded. So over the limit, a load also waits for the reads in progress, for up to 5 s.
- **Cost:** A heap of 1 GiB loads 12 tables at once. The states of tables that are always in use still have no common limit.
- **Test:** `StateMemoryTest.discardsPolledTablesUntilTheyHaveCheckpoints`, `loadsOnlyAsManyTablesAtOnceAsFit`,
  `loadsNoTableWhileScansKeepTooManyStates` and `loadsATableAlthoughScansOfOthersNeverEnd`
