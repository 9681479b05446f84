# One JSON line kept `append` in garbage collection

- **Symptom:** A line with a list of 7.5 million integers did not finish within 90 s in a heap of 512 MiB.
- **Cause:** Each parsed number takes about 70 bytes, before its converted copy. The limit of 16 million characters does not bound that, nor the slots of omitted struct members.
- **Fix:** A record may have one value for each KiB of heap, in JSON lines and in the JSON fields of CSV. The error names `-Xmx`.
- **First attempt:** 256 bytes for each value passed the script, but seven of eight element types ran out of memory or stalled on a file of several lines just below the limit. A map takes about 210 bytes, the reader kept 4 million characters, and the writer eight rows. Read-ahead now follows the limit, and the writer measures each nested row. All eight commit in a heap of 512 MiB.
- **Rejected:** Parsing lists lazily would commit this line, but parses every ordinary list twice, and a list of decimals or structs would still need a limit.
- **Test:** `InputFileTest.refusesRecordWithTooManyValuesForTheHeap`.
