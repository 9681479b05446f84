# Large pages exhausted the heap of a rewrite

- **Found by:** Model-made directed tests, as the rest of [an earlier bug](known-k27-large-pages-block-purge.md).
- **Symptom:** Compaction and purge failed on imported files, and on those of earlier releases, with pages of up to 100 MB.
- **Cause:** A reader held a page of each column three times: stored, decompressed and decoded.
- **Fix:** `PageSlicer` decodes a page of over 4 MiB of plain values in slices of 1 MiB, and decompresses Zstandard and gzip as a stream. That also covers the large pages of lists that DuckDB still writes. **Partly open:** the stored page stays in memory, because its checksum is verified first. Snappy and LZ4 pages are decompressed whole into a mapped temporary file, because their library has no stream for raw blocks. Dictionaries and other encodings are decoded whole.
- **Cost:** The values of such pages are copied twice more.
- **Test:** `SmallHeapTest` and `LargePageTest`
