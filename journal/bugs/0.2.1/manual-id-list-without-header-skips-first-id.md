# A list without a header lost its first id

**Found by** model-made tests of 0b923a3e.

**Symptom.** `id IN (SELECT * FROM 'requests.csv')` kept the first person's row.

**Cause.** With `*`, no name was compared with the header.

**Fix.** A subquery's CSV header must name a column of the table or of the statement. Refusing every `*` was rejected, because a file with the table's column name is unambiguous.

**Cost.** None.

**Test.** `InputFileTest.refusesASubqueryFileWhoseFirstLineMayBeData`.
