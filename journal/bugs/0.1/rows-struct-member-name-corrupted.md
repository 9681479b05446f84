# A query corrupted member names with supplementary characters

Model-made directed tests of 9b1592aa found it.

**Symptom.** Two members named with emoji were returned as one member with another name.

**Cause.** The JDBC driver decodes four-byte UTF-8 sequences in member names wrongly.

**Fix.** `ResultColumn` takes such names from the column's type, and the values by position.

**Test.** `QueryTest.returnsMemberNamesWithSupplementaryCharacters`.
