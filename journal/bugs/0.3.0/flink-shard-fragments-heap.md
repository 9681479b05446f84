# A large Flink upsert ran out of memory with a mostly empty heap

- **Found by:** One failure of `TaskManagerResourcesTest.upsertsAUnionFromOneSubtaskWithoutRetainingItsKeys`, with its heap of 1 GiB.
- **Symptom:** With 800 MiB, the concatenation of a shard of 100 MB failed while 191 MB were live.
- **Cause:** Each part of the shard had about 1.4 MB. G1 does not move such arrays, so they left no contiguous space.
- **Failed attempt:** Allocating the result once, instead of growing it, still failed with 800 MiB. It stays, because it saves copies.
- **Fix:** Parts have about 256 KiB. The same job then finished twice with 800 MiB, and once with 700 MiB. The test is unchanged.
