# storage-local-open-reads-whole-log-directory

- **Found by:** A model tester.
- **Symptom:** Opening a local table with 421,000 log objects took 2 s longer, and filled a small heap. It came with the listing that finds gaps in
  the log.
- **Cause:** The local store sorted all names of a directory before it skipped those before the start key.
- **Fix:** It skips them while it reads the directory.
- **Cost:** Opening a local table still reads every name in `log/`, and waits up to 2 s for that.
- **Test:** `DirectoryListerTest`, which fails without the filter.
