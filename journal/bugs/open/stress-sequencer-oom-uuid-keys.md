# String keys beyond the key cache crash the sequencer

- **Found by:** model-made tests of 0.2.1. They were not repeated on the pipeline, which has the same index.
- **Symptom:** One upsert of 2,000 keys into 12 million rows with UUID keys ends with an unknown outcome, after a dozen `OutOfMemoryError`s in a sequencer with 768 MiB of heap. It commits with 3 GiB.
- **Cause:** `KeyIndex` sizes its loaders by the whole heap, and each builds a dictionary of a segment's strings and a copy, outside the cache's budget.
- **Why it is open:** The fix is an index with a hard memory bound, also while it loads. It has no test yet.
