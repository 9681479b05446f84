# `--list-source-files` failed for the role of one table

- **Found by:** Model-made tests of 8f035350, which had caused it.
- **Symptom:** If another table had been dropped with the name, the command failed with 403 and listed nothing.
- **Cause:** It read the dropped table's directory.
- **Fix, cost and test:** Those of [the other fault of that change](fix11-list-source-files-names-live-file.md). No test of the project has such a role.
