# kafka-deferrable-key-loses-row

- **Found by:** Model-made tests of 11640130.
- **Symptom:** While two rows share a deferrable key, the sink loses one if it commits between their events, or if the newer row is deleted first.
- **Cause:** The sink forgets at each commit which keys have a second row, and never keeps that row's values.
- **Failed attempt:** c6fb10b3 stored the hashes of up to 48 shared keys in the position, wrote a displaced row again when the newer one left first, and compared nulls and defaults. It was undone, because it broke ordinary keys:
  it [refused a delete or revived a row](../0.2.1/fix12-kafka-offset-reset-fails-on-ordinary-key.md) if the table was ahead of the topic, and [dropped an update](../0.2.1/fix12-kafka-repeated-migration-loses-update.md) after a crash. It also [turned a refusal into a loss](../0.2.1/fix12-kafka-copy-is-taken-for-repetition.md).
  An insert over a stored row, followed by its delete, must restore that row under a deferrable key and must not under an ordinary one, and the records are equal. A further attempt needs a declaration that the key is deferrable.
  Ending batches only where no key is shared fails too, because a shift of all keys has no such point.
- **Cost of undoing it:** Of 60 random histories with shared keys and no repetition, c6fb10b3 got none silently wrong and refused 9. Now 16 are wrong, and 5 are refused. Before it, 18 were wrong.
- **Fix:** [A declaration](../../decisions/connector-declarations.md) that the key is not deferrable is required, and the comparisons are deleted.
- **Test:** `KeyUpdateTest.refusesToStartUnlessTheKeyIsDeclaredNotDeferrable`.
