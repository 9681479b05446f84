# A TSV dump loses the quotes around a value

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** Append the output of `printf 'id\ttitle\n1\t"Heroes"\n2\tLow\n'` to a table with `id int, title string`. The dump's title `"Heroes"` is stored as `Heroes`.
- **Cause:** Quotes within one line are read by RFC 4180, but database dumps quote nothing.
- **Fix:** None is possible from the contents. RFC 4180 lets a writer quote any field, so this dump equals a correctly quoted file with the title `Heroes`, byte for byte. Any rule that refuses the dump, or keeps its quotes, breaks that file. Only an option that declares the quoting could tell them apart. Two attempts were built, run and undone:
  1. e0950959 refused a column that quotes only some of the values without a special character. It [refused SQLite's exports](rows-sqlite-export-refused.md).
  2. 5b3003fd learned the special characters from the file. It [refused Jackson's files](rows-jackson-tsv-refused.md), and [missed values that begin with punctuation](rows-tsv-leading-punctuation-loses-quotes.md).

  A tab- or bar-separated file that is valid in both readings now needs `--quoting`. A quoted header name, a quoted field of a column that is not text, or a line that would have another number of fields rules out the literal reading.
- **Cost:** Correctly quoted exports of spreadsheets, SQLite and Jackson can need `--quoting rfc4180`.
- **Test:** `InputRowsTest.keepsLiteralQuotesOfTsvDump` and `refusesTsvWithQuotedFieldAndUnescapedQuote`
