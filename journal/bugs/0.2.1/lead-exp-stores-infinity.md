# `exp` stored infinity

**Found by** model-made tests of 0b923a3e.

**Symptom.** `exp(1000)` in an assignment stored infinity, while `power` failed.

**Cause.** Its result was not checked.

**Fix.** It fails like `power`. Multiplication still overflows to infinity, as IEEE 754 defines, and lists compare nulls as values, as in PostgreSQL and Spark. The manual now says both.

**Cost.** None.

**Test.** `StandardFunctionTest`.
