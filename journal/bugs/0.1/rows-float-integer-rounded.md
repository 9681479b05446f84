# A float column rounded integers that end with 0

Model-made directed tests of 9b1592aa found it.

**Symptom.** `100000010` was stored as 100000008, and `1099511628000` as 1099511627776.

**Cause.** The check accepted any rounding of the stored value to fewer digits.

**Fix.** It accepts only the exact value and its shortest decimal form, which is how programs print a float. `100000010` is that form of 100000008, so it still loads, and the manual says so.

**Test.** `TextParserTest.acceptsIntegerOnlyIfExactOrShortestFormOfFloat`.
