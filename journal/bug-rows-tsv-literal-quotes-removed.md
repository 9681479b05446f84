# A TSV dump lost the quotes around a value

- **Found by:** A model tester's lead, reproduced on the command line.
- **Symptom:** The title `"Heroes"` of an unquoted dump was stored as `Heroes`.
- **Cause:** Quotes within one line were always read as quoting.
- **Fix:** `QuoteAmbiguity` refuses a file that is valid without quoting, and that no consistent quoting writer could have made: it has a quote in an unquoted value, or a column in which only some plain values are quoted. A dump whose only quotes enclose a value with a comma, or all values of a column, equals a quoting writer's file byte for byte, and is read by RFC 4180 as the manual says.
- **Cost:** A hand-edited file with such quotes needs a quoted name in its header.
- **Test:** `InputRowsTest.refusesTsvThatQuotesOnlySomeOfSimilarValues`
