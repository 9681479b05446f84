# A large dictionary exhausted the heap of a purge

Found by model-made tests of 0b923a3e. pyarrow put 256 MiB of documents into one dictionary, and a purge with 512 MiB could not rewrite the file.

**Cause.** `DecodedPage` held the dictionary twice, decompressed and decoded.

**Fix.** A dictionary of byte arrays above a sixteenth of the heap goes to a mapped temporary file, and each value is decoded when it is read.

**Cost.** Its size in `java.io.tmpdir`, twice with Snappy or LZ4, and two more copies of each value. The compressed page, and the dictionaries that an import checks, are still in the heap.

**Test.** `SmallHeapTest.compactsImportedFileWhoseDictionariesExceedTheHeap`.
