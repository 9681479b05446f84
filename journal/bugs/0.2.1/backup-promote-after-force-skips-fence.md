# backup-promote-after-force-skips-fence

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `promote` after `promote --force` succeeded, although the source had no fence and later commits.
- **Cause:** A set promotion id was taken for an interrupted run of the same command.
- **Fix:** `promote` ends by checking that the source is fenced for this replica at the promoted version, and otherwise fails with both versions. It does not fence then, because the forced promotion may have been a test.
- **Cost:** A rerun without `--force` needs the source.
- **Test:** `BackupTest.reportsThatAForcedPromotionHasNotFencedItsSource`.
