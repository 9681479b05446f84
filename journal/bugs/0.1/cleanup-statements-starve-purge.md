# cleanup-statements-starve-purge

- **Found by:** A model-made review of the journal, which suspected that overlapping merges starve compaction.
- **Symptom:** Maintenance never purged a due file while statements replaced the other small files of its partition during each copy.
- **Cause:** The file joined their group, and a group is abandoned when half of its bytes are replaced. Each step planned such a group again.
- **Fix:** Maintenance groups due files only with each other. Such a group is abandoned only if other due files are gone, so each attempt makes progress. Statements that only
  add deletion vectors did not starve it, because the compaction reserves a turn. Without deletion vectors, statements can still delay the combination of small files.
- **Cost:** A small due file is rewritten once more.
- **Test:** `SharedTableTest.purgesADueFileAlthoughStatementsReplaceTheOtherFilesDuringEveryCopy`.
