# A Kafka upsert erased a struct member that it lacked

Found by model-made tests of 0b923a3e.

- **Symptom.** A record with only `profile.city` set `profile.email` to null.
- **Cause.** The sink converted each struct with the table's current members, so an absent one became null.
- **Fix.** The sink marks absent members as omitted, as the other connectors do for added ones.
- **Cost.** Such an upsert reads the old row. A record must give null to clear a member.
- **Test.** `RecordTest.keepsTheValueOfAnAbsentStructMember`.
