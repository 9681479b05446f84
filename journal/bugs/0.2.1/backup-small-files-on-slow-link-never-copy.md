# backup-small-files-on-slow-link-never-copy

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** Over a link of 1 MB/s, a commit of 400 small files was uploaded again and again.
- **Cause:** 256 uploads timed each other out, and each pass began from the start.
- **Fix:** After a failed pass, the next one skips the objects that the replica has, with a quarter of the concurrency. A single `backup` or `promote` now also repeats its pass, until nothing has been copied for the request timeout.
- **Cost:** One HEAD for each object of a repeated pass.
- **Test:** `BackupTest.resumesAPassAfterATimeoutWithoutUploadingAFileAgain`.
