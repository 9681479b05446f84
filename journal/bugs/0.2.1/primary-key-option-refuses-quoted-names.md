# `--primary-key` did not accept quoted names

**Found by** model-made tests of 0b923a3e.

**Symptom.** `--primary-key '"id"'` failed, so a column with a comma in its name could not be in a key.

**Cause.** The option was split at every comma, and kept its quotes.

**Fix.** It is split as `--partition-by` is, and its names and `--sequence-column` are unquoted as in `--key`.

**Test.** `UpsertCommandTest.acceptsQuotedNamesInAKey`.
