# `verify` exhausted the heap on a large table

- **Found by:** A model tester.
- **Symptom:** With 192 MB of heap, `verify` failed on 1,000,000 files, which `maintain` could scan.
- **Cause:** It kept the path of each retained file, at about 215 bytes, and a tree of row id ranges.
- **Fix:** It keeps a hash and a size for each file in arrays, and sorts arrays of row ids. If the listing lacks a file, a second pass over a newer head finds its path, which also excludes the files that a concurrent cleanup has deleted.
- **Test:** `VerificationChecksTest` checks both structures. No test in the repository limits the heap.
