# Method calls and map subscripts escaped the check of implicit casts

- **Found by:** A model tester, while testing [the general rule](rows-implicit-cast-of-expression-changes-other-rows.md).
- **Symptom:** `sizes.list_contains('1.5')` and `sizes = '[1.5]'` matched `[2]`. A map's subscript and a lambda's index were cast unchecked too.
- **Cause:** The parser stores the column of a method call as the function's qualifier. Subscripts, further lambda parameters and strings beside nested values had no types.
- **Fix:** `ComparisonRules` types all of them, and `Operand` splits such a string as DuckDB does.
- **Cost:** Two more statements for each subscript.
- **Test:** `ImplicitCastTest`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
