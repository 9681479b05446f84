# A tab-separated export of SQLite was refused

- **Found by:** A model tester, as a regression of [the check of literal quotes](rows-tsv-literal-quotes-removed.md).
- **Symptom:** A column with both `"New York"` and `Oslo` was refused as ambiguous.
- **Cause:** The check had a fixed list of the characters for which writers quote. SQLite also quotes spaces, apostrophes and non-ASCII characters.
- **Fix:** The check is undone. A first fix learned the characters from the file, and [still refused valid files](rows-jackson-tsv-refused.md).
- **Cost:** Such a file can equal a dump with literal quotes, and then needs `--quoting rfc4180`.
- **Test:** `InputRowsTest.acceptsTsvThatQuotesAnySubsetOfValues`
