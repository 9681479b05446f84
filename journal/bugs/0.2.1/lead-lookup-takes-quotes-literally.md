# `lookup` found no row for a quoted value

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** `--key 's="a,b"'` gave no row, although the help says that a value is written as in a CSV file.
- **Cause.** The quotes were part of the value.
- **Fix.** A value that begins with a quote is a quoted CSV field, and is refused if it is malformed.
- **Cost.** A string that itself begins with a quote needs that quoting.
- **Test.** `UpsertCommandTest.looksUpAValueAsItsCsvFileHasIt`
