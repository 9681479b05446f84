# An INSERT into a temporary view ignored its WITH options

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A partial overwrite of a DataFrame's view deleted all other rows, and a batch id did not prevent a second commit.
- **Cause:** Spark replaces the target with the view's stored relation, which has none of the statement's options.
- **Fix:** The rule of [the self-reading insert](spark-self-read-drops-write-options.md) also unwraps views. It costs such a write one more read of the head, because Spark loads a view's table under `max-staleness`. `INSERT ... BY NAME` had also ignored `mergeSchema`, on any target.
- **Test:** `WriteCombinationsTest` and `WriteOptionsTest.mergesSchemasInASqlInsertByName`.
