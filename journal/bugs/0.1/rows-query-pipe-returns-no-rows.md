# A query returned no rows of a pipe

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** `read_csv('/dev/stdin')` with auto-detection returned no rows, and exit code 0.
- **Cause:** A query is bound twice, first for its column types. The first detection consumed the pipe.
- **Fix:** `PipeCopies` copies each pipe that a query names to a temporary file, once.
- **Cost:** The input must fit in the temporary directory, and the `filename` column names the copy.
- **Test:** `PipedQueryTest.readsAllRowsOfPipe`
