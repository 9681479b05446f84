# Arithmetic rounded exact numbers to floats

**Found by** model-made tests of 0b923a3e.

**Symptom.** `round(price * rate, 2)` with a `float` rate of 1.0 changed 1234567.89 to 1234567.90.

**Cause.** Only comparisons and choices converted their operands. DuckDB casts an exact operand to the type of a floating-point one.

**Fix.** `TypeRules.unifyFloatOperands` applies the same checked conversion to `+`, `-`, `*`, `/`, `%`, `mod` and `power`. `to_timestamp` computes the microseconds of an exact number without a double, and `+0.1` stays a literal.

**Cost.** `f * quantity` is a double, so storing it in a `float` may need a cast.

**Test.** `StandardFunctionTest`.
