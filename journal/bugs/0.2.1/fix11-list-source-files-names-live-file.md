# `--list-source-files` named a live file

- **Found by:** Model-made tests of 8f035350, which had caused it.
- **Symptom:** The list for a name had a file that its current table had imported from the root of a dropped namesake.
- **Cause:** It joined the lists of all directories of the name, and each subtracts only its own files.
- **Fix:** [That change](purge-options-ignore-dropped-predecessor.md) is undone. The dropped directory's own list [still has the file](../0.3.0/fix14-advised-source-list-names-live-file.md).
- **Cost:** Each directory needs its own command.
- **Test:** `SourceErasureTest` requires an empty list for the table that has the name now.
