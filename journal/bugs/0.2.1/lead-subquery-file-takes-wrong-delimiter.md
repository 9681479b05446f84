# A subquery's file was split at the commas of a header name

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A file with the header `person;last, first` was refused, because its records had too few fields.
- **Cause:** Without a schema, the delimiter that gave the most names won.
- **Fix:** A delimiter that gives a column of the table or of the statement goes first. An accepted header always had such a name, so its delimiter is unchanged.
- **Test:** `InputFileTest.readsASubqueryFileWithAnotherDelimiterInAHeaderName`.
