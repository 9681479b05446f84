# Time travel showed an empty table inside an atomic creation

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The first of the two versions of `CREATE TABLE AS SELECT` had no rows, and a restore of it emptied the table.

**Cause.** A read could stop between the create entry and the data entry of one request.

**Fix.** A read or restore of that version is refused, and names the next one. The change feed and cleanup still pass through it.

**Cost.** A read of a table's first version also finds its log object.

**Test.** `TableCreationTest.hasNoEmptyVersionBetweenItsCreateAndDataEntries`, and the simulation.
