# fix5-flink-split-and-union-loses-rows

- **Found by:** Model-made tests of 68c2ffc3.
- **Symptom:** A job that split a changelog by a changing column and united the branches lost rows.
- **Cause:** Each branch has its own buffer, and the sink judged each alone.
- **Fix:** Branches with a common input get the check of origins, with its cost in heap.
- **Test:** `ChangeOrderTest.failsIfAUnionSeparatesTheChangesOfAKey`.
