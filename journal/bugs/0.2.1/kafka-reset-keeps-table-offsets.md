# A reset kept the offsets that only the table had

Found by model-made tests of 0b923a3e.

- **Symptom.** `DELETE` of the offsets succeeded, but a re-created topic still failed, and a reload omitted records.
- **Cause.** Connect passes only the partitions of which the consumer group has an offset.
- **Fix.** The sink adds the table's other partitions of its topics. If the group has some offsets, a `PATCH` of exactly those looks the same, so the request is refused while an omitted partition could resume. That is rare, because tasks now give the group every offset within seconds.
- **Cost.** One commit of the group's offsets every 5 s.
- **Test.** `ExactlyOnceTest.resetsPartitionsOfWhichOnlyTheTableHasAnOffset`, `refusesAResetThatMayOrMayNotIncludeAPartition`.
