# A late upsert revives a row that SQL deleted

Open. Found by model-made tests of 0b923a3e. The erasure guide deleted with `delete`, and a late upsert then brought the person back.

**Cause.** Only change batches write markers.

**Considered.** Markers for statements would silently drop a deliberate reload, whose rows have the same sequence values as late changes, and would keep erased keys. Nothing in a batch tells the two apart.
The guide now deletes by key with a sequence value, and checks that the row is gone.

**Test.** `DeleteMarkerTest.ignoresALateUpsertAfterASqlDelete` is expected to fail. The next test there and `ManualExampleTest` run the procedure.
