# A CSV row of only nulls was skipped silently

Model-made directed tests of 9b1592aa found it.

**Symptom.** The line `,` added no row, and nothing said so.

**Cause.** Spreadsheets write their empty rows that way, so such lines are skipped.

**Fix.** They are still skipped, and a warning gives their number for each file. In a file of one column, it counts the empty lines.

**Test.** See [the later fix](../0.2.1/rows-all-null-csv-row-skipped.md), which replaced the warning.
