# The advised `auto.offset.reset=none` failed a task that could resume

Found by model-made tests of 0b923a3e.

- **Symptom.** Without an offset in the group, the task failed although the table had one.
- **Cause.** Connect reads the consumer's position before it opens the partition, and does not commit the offset of a seek.
- **Fix.** The advice is withdrawn, because the sink detects deleted records itself. Offsets now carry metadata, so Connect commits them after a seek too. With `none`, a group without an offset still fails before the sink is called.
- **Cost.** None.
- **Test.** `ExactlyOnceTest.givesTheGroupAnOffsetThatDiffersFromConnectsOwnAfterASeek`.
