# pyiceberg filters a widened column by its former type

**Still open.** Found by model-made directed tests of 9b1592aa.

- **Symptom.** `visits < 5000000000` also returns nulls, `score > 0.1` misses rows, and a wide decimal literal fails.
- **Cause.** pyiceberg 0.11.1 binds the filter to the type in the Parquet footer, which no metadata overrides.
- **Attempts.** Four were run with pyiceberg against a real server, the first three in a proxy that changed its responses.

  | Attempt | Result |
  |---|---|
  | Plan on the server | The same rows, because pyiceberg applies its own filter. Its requests also name no snapshot, so a plan could not safely be served or refused. |
  | Give a partition column an unreadable default | Selecting an imported 0 or null fails, and so does `>`. `=` still returns no row, and widened columns are unaffected. |
  | Refuse loads by the `User-Agent` | Every case fails. So would every correct read of such a table, including those of Polars, which loads through pyiceberg. Not kept. |
  | `compact --all` | Every case is right, except a null list of structs. It rewrites the whole table, so it stays the operator's choice. |

- **Without Tablelog.** [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) widens a table that Iceberg 1.12 wrote. `visits < 5000000000` returns the ids 1 and 2 instead of 1, and `score > 0.1` only 2 instead of both.
  That table has no bounds; with them, pyiceberg fails while planning. The literal is bound to the footer's type after all metadata has been used, so only other data files can avoid it.
- **Test.** `testing/interop/test_reader_defects.py`, expected to fail.
