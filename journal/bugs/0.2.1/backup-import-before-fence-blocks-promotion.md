# backup-import-before-fence-blocks-promotion

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** An import between the first copy of `promote` and its fence left a fenced source that no rerun could copy.
- **Cause:** The fence was unconditional.
- **Fix:** The fence has the copied version as its read version, and conflicts with a later import, restore, rename or drop. The promotion then copies and checks again. Other commits do not delay it.
- **Cost:** A committer of 0.2.0 ignores the condition.
- **Test:** `PromotionTest.refusesTheFenceAfterAnImportThatTheReplicaLacks` and `acceptsTheFenceAfterAnAppendOrACheckedRename`, and the seeded bug `fence-ignores-import`.
