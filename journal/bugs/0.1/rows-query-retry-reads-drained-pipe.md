# rows-query-retry-reads-drained-pipe

- **Found by:** A model tester.
- **Symptom:** A query on invalid piped input returned a count of 0 instead of an error.
- **Cause:** A fix repeated failed queries, and the pipe was empty by then.
- **Fix:** That [attempt](rows-deleted-row-struct-cast-evaluated.md) was undone. Its replacement also repeats a query, but on a [copy of the pipe](rows-query-pipe-returns-no-rows.md).
- **Cost:** That of the copy.
- **Test:** `PipedQueryTest.reportsInvalidRowOfPipeBesideDeletedRows`, which fails with that attempt applied again
