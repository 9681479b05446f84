# Literal quotes joined the rows of a TSV file

Model-made directed tests of 9b1592aa found it.

**Symptom.** A value that starts with a quote, and one two lines later that ends with a quote, turned three rows into one.

**Cause.** Quotes were always read by RFC 4180, but database dumps quote nothing.

**Fix.** `QuoteAmbiguity` refuses a file with tabs or bars if a quoted field spans lines, and every line of the file has the header's field count. A spreadsheet's line breaks leave shorter lines, and still load. Quotes within one line have [their own rule](rows-tsv-literal-quotes-removed.md).

**Test.** `InputRowsTest.refusesTsvWhoseQuotesMayBeLiteral`.
