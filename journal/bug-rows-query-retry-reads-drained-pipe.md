# rows-query-retry-reads-drained-pipe

- **Found by:** A model tester.
- **Symptom:** A query on invalid piped input returned a count of 0 instead of an error.
- **Cause:** A fix repeated failed queries, and the pipe was empty by then.
- **Fix:** That [attempt](bug-rows-deleted-row-struct-cast-evaluated.md) is undone.
- **Cost:** Its bug is open again.
- **Test:** None; the second attempt does not exist.
