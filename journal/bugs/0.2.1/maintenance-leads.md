# Five faults of background work

Found by a model-made review of 0b923a3e. The tests are in `ErasureCoverageTest`.

| Symptom and cause | Fix | Test |
|---|---|---|
| `maintain --once` exited with 1 in a warehouse with a replica, whose guard counted as a failure. | Workers skip it, unless it is their named table. | `maintainsAWarehouseWithAReplica` |
| `compact --continuous --sort-by` and a worker with another order sorted each other's files without end. | The command refuses that order while the table has maintenance. | `refusesToCompactContinuouslyAgainstTheWorkersOrder` |
| An Iceberg client's upload with a key such as `a//b` failed every pass, because the store's interface refuses that key. | Cleanup leaves such an object. | `cleansBesideAStagedUploadWhoseKeyCannotBeDeleted` |
| After an undrop, a shorter retention did not help a purge, because the versions before the drop kept their former one. | They follow the table's current retention. | `purgesAnUndroppedTableUnderItsCurrentRetention` |
| The transactions that copy markers had the default timeout, so a killed purge pinned its version for 90 minutes. | Their timeout is one minute, as for other compactions. | None |
