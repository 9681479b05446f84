# An upsert of a key with many rows exhausted the heap

**Found by** model-made tests of 0b923a3e.

**Symptom.** Appends had given 10 keys 500,000 rows each. One upsert of them crashed a sequencer with 512 MiB, and each replacement.

**Cause.** The search kept two objects for every matching row.

**Fix.** A segment yields one match for each key: the winning row, and a bitmap of the others. If the winner is deleted and another row is live, the file is probed again without its deleted rows.

**Test.** `SmallHeapTest`, case "repeated keys", and `SequencerTest.updatesTheLatestLiveRowOfARepeatedKey`.
