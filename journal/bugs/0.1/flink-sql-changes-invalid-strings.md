# flink-sql-changes-invalid-strings

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** The SQL sink stored `?` for an unpaired surrogate, U+FFFD for invalid UTF-8 in a nested string, and one of two equal map keys.
- **Cause:** Flink's conversions changed these values before the sink checked them.
- **Fix:** A string that has a Java object is checked in that form, and `SqlValueChecks` checks nested values before their conversion.
- **Cost:** Strings that Flink has both decoded and encoded are encoded again, and nested values are read twice.
- **Test:** `SqlTest.refusesAValueThatFlinksConversionWouldChange`.
