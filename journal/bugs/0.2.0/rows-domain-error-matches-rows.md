# An argument outside a function's domain selected rows

- **Found by:** A model tester.
- **Symptom:** `delete --where "sqrt(d) > 100"` deleted the rows with a negative `d`. Logarithms, powers and the remainder of a double by zero did the same. `s IN 'abc'` deleted `'a'`, and `id = 1e-400` deleted 0.
- **Cause:** DuckDB returns NaN, which is greater than every number. Its parser turns `IN` without parentheses into `contains`, and rounds a literal to zero or infinity.
- **Fix:** The standard dialect fails on each of them.
- **Test:** `StandardFunctionTest`
