# A damaged export was not repaired

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After a delete file was lost or a manifest was truncated, scans failed despite full sweeps and restarts.
- **Cause.** Cleanup checked only that the newest manifests exist, and a server took a cached size for proof that a delete file exists.
- **Fix.** The root records the sizes of the manifests of all snapshots, and every pass compares them. A full sweep also compares the delete files, which costs a scan of the file index and a listing. A full export discards the cached sizes, which also expire after an hour. A stored delete file must end with its magic number, which costs one more request for each uncached file.
- **Test.** `ExportRepairTest`
