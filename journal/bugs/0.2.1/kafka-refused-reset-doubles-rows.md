# A refused reset of the offsets doubled rows

Found by model-made tests of 0b923a3e.

- **Symptom.** Connect answered 500, and the resumed task started at the group's stale offset.
- **Cause.** The sink discarded the table's offsets before Connect changed the group.
- **Fix.** Nothing changes while the group has a member. A reset also stores the group's offset and the former batch, which applies while the group still has that offset. Each table's partitions change in one commit, and a stale task fails when it reads a reset.
- **Cost.** The sink's client needs the right to describe the group.
- **Test.** `ExactlyOnceTest.keepsItsOffsetsAfterAResetThatConnectDoesNotComplete`, `changesNoOffsetWhileTheGroupHasAMember`, `failsAStaleTaskAfterAReset`.
