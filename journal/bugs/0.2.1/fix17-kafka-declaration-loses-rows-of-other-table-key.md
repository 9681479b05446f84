# The declaration of an ordinary key lost a row under another key

- **Found by:** Model-made tests of af427c75, which had caused it.
- **Symptom:** With `tablelog.source.deferrable-key=false`, a statement that swapped two values of the table's key lost a row, if that was not the source's key.
- **Cause:** The declaration turned off the comparison of old images for every key.
- **Fix:** It applies only to a record whose key is a part of the table's.
- **Cost:** With another key, [a repetition can still be refused](../0.3.0/kafka-ordinary-key-looks-shared.md).
- **Test:** `KeyUpdateTest.shiftsAnotherKeyOfTheTableAlthoughTheSourcesKeyIsNotDeferrable`.
