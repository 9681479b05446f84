# The handle of a replaced table acted on its successor

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** It verified and checkpointed the new table, and renewed and released its leases.

**Cause.** These calls work by name or lease id.

**Fix.** Each reads the head first. A caller can know a successor's lease id only after the replacement, so that leaves no race.

**Cost.** One read for each call.

**Test.** `TableCreationTest.keepsAHandleOfTheReplacedTableFromTheNewOne`.
