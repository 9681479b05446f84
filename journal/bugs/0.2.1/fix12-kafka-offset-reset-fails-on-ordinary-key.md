# fix12-kafka-offset-reset-fails-on-ordinary-key

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** After a reset of the offsets, the delete of a row that its transaction had inserted failed the task, although the key was an ordinary one. Within one commit, it revived the stored row. A regression.
- **Cause:** The table was ahead of the topic, and its row counted as displaced by the insert.
- **Fix:** [That mechanism](../0.3.0/kafka-deferrable-key-loses-row.md) is undone. A move of such a row is still invalid, unless `tablelog.source.deferrable-key=false`, which now turns off every comparison of old images for shared keys.
- **Test:** `KeyUpdateTest.deletesANewRowAlthoughTheTableWasAheadOfTheTopic`, `matchesASourceWithAnOrdinaryKeyOrNamesTheDeclaration` and `matchesASourceWhoseKeyIsDeclaredNotDeferrable`.
