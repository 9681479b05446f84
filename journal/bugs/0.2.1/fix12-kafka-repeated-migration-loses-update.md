# fix12-kafka-repeated-migration-loses-update

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** A transaction inserted a row, added a column and updated the row. When Debezium repeated it, the sink dropped the update, although the key was an ordinary one. A regression, unless the column had a volatile default.
- **Cause:** The repeated insert lacked the column, so the row kept its later value there. The update's old image differed from that, and counted as the image of a displaced row.
- **Fix:** [The comparison of nulls and defaults](../0.3.0/kafka-deferrable-key-loses-row.md) is undone, and an old image is compared only with values written since its row took the key.
- **Test:** `KeyUpdateTest.appliesARepeatedUpdateOfAColumnThatItsTransactionAdded`.
