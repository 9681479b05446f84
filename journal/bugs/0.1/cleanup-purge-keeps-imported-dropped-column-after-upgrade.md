# cleanup-purge-keeps-imported-dropped-column-after-upgrade

- **Found by:** A model tester.
- **Symptom:** A complete `purge` left an imported file with a dropped member live.
- **Cause:** The search of footers skipped files without field ids.
- **Fix:** Such a file is rewritten if one of its fields matches no live field by name.
- **Cost:** One footer read for each such file.
- **Test:** `PurgeTest.rewritesAnImportedFileWithADroppedMember`
