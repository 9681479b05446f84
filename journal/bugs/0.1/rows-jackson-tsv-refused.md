# A tab-separated file of Jackson was refused

- **Found by:** A model tester, as a regression of [the check of literal quotes](rows-tsv-literal-quotes-removed.md).
- **Symptom:** A column with both `ann@example.com` and `"alexander.hamilton@example.com"` was refused as ambiguous.
- **Cause:** The check assumed that writers quote by character. Jackson also quotes every value of over 24 characters.
- **Fix:** The check is undone, so a file may quote any of its values.
- **Cost:** Such a file can equal a dump with literal quotes, and then needs `--quoting rfc4180`.
- **Test:** `InputRowsTest.acceptsTsvThatQuotesAnySubsetOfValues`
