# A tab-separated export of SQLite was refused

- **Found by:** A model tester, as a regression of [the check of literal quotes](bug-rows-tsv-literal-quotes-removed.md).
- **Symptom:** A column with both `"New York"` and `Oslo` was refused as ambiguous.
- **Cause:** The check had a fixed list of the characters for which writers quote. SQLite also quotes spaces, apostrophes and non-ASCII characters.
- **Fix:** `ColumnQuoting` learns them from the file. Quotes are unexplained only if every symbol of the value also occurs in an unquoted value of its column.
- **Cost:** A dump whose only values with a space are all in literal quotes is read as quoted. It equals SQLite's export byte for byte.
- **Test:** `InputRowsTest.acceptsTsvThatQuotesByCharacter`
