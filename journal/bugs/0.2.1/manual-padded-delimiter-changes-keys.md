# Spaces before a delimiter became part of keys

**Found by** model-made tests of 0b923a3e.

**Symptom.** In `op | name | tag`, the delete of `ann` missed its row, and `bob ` was inserted beside `bob`.

**Cause.** Only a space after the delimiter was padding.

**Fix.** If the header has a space before each delimiter, unquoted fields are trimmed on both sides, which also reads aligned columns. Other files keep their spaces.

**Cost.** In such a file, a value with outer spaces needs quotes.

**Test.** `InputFileTest.readsSameRowsAsCleanFile`, `aligned.csv`.
