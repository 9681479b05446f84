# Concurrent Iceberg appends exhausted a server's heap

Model-made tests of 0b923a3e found it.

**Symptom.** Six appends of 20,000 documents of 10 KB got status 500 from a server with 768 MiB.

**Cause.** Up to 1,024 file checks each held a decompressed page and dictionary.

**Fix.** Each check allocates its largest column chunk from an eighth of the heap, and each download its size from 2 GiB. A larger file runs alone, so large files are checked less concurrently. A single page that exceeds the free heap still fails with status 500.

**Test.** `IcebergAppendLoadTest.commitsConcurrentFilesWhosePagesExceedTheHeapTogether`.
