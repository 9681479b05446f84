# An occupied location was accepted after an abandoned creation

Found by model-made directed tests of 9b1592aa.

- **Symptom.** The new table's cleanup deleted a foreign file.
- **Cause.** The location was listed only while the log was empty.
- **Fix.** Until the first version exists, creation also lists the location and refuses any key outside the format. A copy with the exact key of an abandoned upload cannot be told from an orphan. A dropped table's location stays the table's, and is not listed again.
- **Test.** `TableCreationTest.refusesAnOccupiedLocationAfterAnAbandonedCreation`
