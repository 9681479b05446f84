# A query of another file hid collected rows

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A merge of two collected results undid a commit if the queries differed only in a joined file, a sample or a user-defined function. The rows of `transpose` counted as no collection.
- **Cause:** A query's id had only the SQL text of those nodes.
- **Fix:** It also has a relation's paths, a sample's bounds and seed, and a function's identity, or in Python its serialized form. `transpose` is a collection.
- **Remainder:** PySpark runs `tail(1)` and `tail(2)` on one plan, so they are two runs of one query.
- **Cost:** A polling query that creates a new Scala or Java function each time no longer replaces its earlier runs before the next write.
- **Test:** `EarlierReadTest.distinguishesQueriesOfOtherFilesOrFunctions` and `validatesEachPartOfARandomSplitAndATransposedTable`.
