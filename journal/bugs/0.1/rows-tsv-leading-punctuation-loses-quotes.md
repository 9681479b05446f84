# A dump's quoted title that began with punctuation lost its quotes

It is a case of [rows-tsv-literal-quotes-removed](rows-tsv-literal-quotes-removed.md).

- **Found by:** A model tester, while testing the second attempt at that bug.
- **Symptom:** Append the output of `printf 'id\ttitle\n1\tMr. Blue Sky\n2\t"...And Justice for All"\n'` to a table with `id int, title string`. The second title loses its quotes.
- **Cause:** The attempt exempted values that begin with punctuation, which some writers quote.
- **Fix:** The file needs `--quoting`. The dump equals a correctly quoted file byte for byte, and the attempt is undone.
- **Cost:** None.
- **Test:** `InputRowsTest.keepsLiteralQuotesOfTsvDump`
