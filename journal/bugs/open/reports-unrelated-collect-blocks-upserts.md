# One unrelated collection makes later upserts fail

- **Found by:** model-made tests of 0.2.1.
- **Symptom:** A session takes one row of a table. Another job changes one column of a row. The session's upsert of another column of that row, from the driver's rows, is then refused at each attempt.
- **Cause:** `CollectedReads` records a scan's predicate but not its columns, so `CollectedRowCheck` counts any change of a written row.
- **Why it is open:** Tracking columns would add to an inference that explicit transactions are to replace. It has no test yet.
