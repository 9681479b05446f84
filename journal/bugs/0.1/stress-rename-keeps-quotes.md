# A rename stored the quotes of the new name

Model-made directed tests of 9b1592aa found it.

**Symptom.** `--rename-column 'a="given name"'` gave a name with quotation marks. A property key kept them too.

**Cause.** Only the old name was parsed.

**Fix.** `AlterCommand` parses a new name or a property key that starts with a quote. Other text is taken as it is.

**Test.** `RowCommandsTest.removesQuotesFromNewColumnNameAndPropertyKey`.
