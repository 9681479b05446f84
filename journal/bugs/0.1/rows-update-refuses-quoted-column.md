# `update` refused a quoted column name

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** `--set '"zip"=zip'` failed with an unknown column, and a name with `=` could not be assigned.
- **Cause:** The option was split at its first `=`, and the quotes stayed in the name.
- **Fix:** It is parsed by `QuotedNames`, like the options of `alter`.
- **Cost:** A name that starts with a quote or a backtick must itself be quoted.
- **Test:** `RowCommandsTest.assignsToQuotedColumn`
