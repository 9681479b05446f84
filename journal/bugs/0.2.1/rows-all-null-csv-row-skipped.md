# A CSV row of only nulls was skipped

**Found by** a model-made review of the manual of 0b923a3e.

**Symptom.** The line `,` of a database's export added no row, and only a warning said so.

**Cause.** A spreadsheet writes its empty rows in the same way, and the reader guessed that meaning.

**Fix.** Such a line is refused until `--empty-rows` declares `store` or `skip`. It is still skipped where it cannot be a row: in an upsert, and in a table with a required column. A subquery's file has no options, and skips it too. An upsert's null key now also names its line.

**Cost.** A spreadsheet with empty rows, or a file of one column with blank lines, needs the option.

**Test.** `InputRowsTest.refusesARowOfEmptyFieldsUntilItsMeaningIsDeclared` and `skipsARowOfEmptyFieldsThatTheTableCannotHold`.
