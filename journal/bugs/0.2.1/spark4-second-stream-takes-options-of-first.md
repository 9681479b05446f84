# A second stream of a table took the options of the first

- **Found by:** Model-made tests of cb78466b. 0.2.0 has it too.
- **Symptom:** With Spark Connect, or `STREAM` in SQL, a union of two streams of one table started both at the first one's `startingVersion`, and so skipped or added rows.
- **Cause and fix:** Those of [the self-join](spark4-static-side-of-self-join-becomes-stream.md).
- **Cost:** None. An existing checkpoint keeps its sources and offsets.
- **Test:** `StreamReferenceTest.appliesTheOptionsOfEachStream`.
