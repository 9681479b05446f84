# A spreadsheet's exponent changed a decimal key

**Found by** model-made tests of 0b923a3e.

**Symptom.** `1.23457E+11` changed the row of 123457000000.

**Cause.** The check of exponents applied only to `int` and `bigint`.

**Fix.** It also applies to a decimal of scale 0. Decimals with a fraction keep accepting exponents, with which programs print small rates.

**Cost.** None.

**Test.** `InputFileTest.refusesAnExponentOnlyInADecimalWithoutFraction`.
