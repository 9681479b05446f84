# A late upsert revives a row that SQL deleted

Open. Found by model-made tests of 0b923a3e. The erasure guide deleted with `delete`, and a late upsert then brought the person back.

**Cause.** Only change batches write markers.

**Considered.** Markers for statements would silently drop a deliberate reload, whose rows have the same sequence values as late changes, and would keep erased keys. Nothing in a batch tells the two apart.
A marker with the deleted row's value would let an equal reload pass, but that is not enough. Take a row with the value 10, `DELETE`, and an upsert with 5.
If a paused job sent the upsert, it must lose. If the operator deleted the row because 10 came from a wrong clock, and reloads the source's row, it must win, and `DELETE` is the only way to lower a key's value.
Both histories have the same commits and the same batch, so no rule gives both results. A refusal would stop a stream at a batch that it cannot change.
The guide now deletes by key with a sequence value, and checks that the row is gone.

**Test.** `DeleteMarkerTest.ignoresALateUpsertAfterASqlDelete` is expected to fail. The next test there and `ManualExampleTest` run the procedure.
