# One JSON line kept `append` in garbage collection

- **Symptom:** A line with a list of 7.5 million integers did not finish within 90 s in a heap of 512 MiB.
- **Cause:** Each parsed number takes about 70 bytes, before its converted copy. The limit of 16 million characters does not bound that, nor the slots of omitted struct members.
- **Fix:** A record may have one value for each 256 bytes of heap, in JSON lines and in the JSON fields of CSV. The error names `-Xmx`.
- **Rejected:** Parsing lists lazily would commit this line, but parses every ordinary list twice, and a list of decimals or structs would still need a limit.
- **Test:** `InputFileTest.refusesRecordWithTooManyValuesForTheHeap`.
