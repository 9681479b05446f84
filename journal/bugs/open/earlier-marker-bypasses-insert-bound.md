# A key's earlier marker exempts it from the insert bound

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** A key is deleted at 5, inserted at 7, and deleted at 9 within a week, under a sequence column that is a time. Between 13 and 20 days later, a replay of the upsert at 7 can revive the row instead of being refused.
- **Cause.** A delete removes only the key's higher markers, so both stay. Each marker file expires at an age that follows from the hash of its path, so the marker of 9 can expire first. `KeyStates.checkInsert` skips the bound for any key that has a marker.
- **Test.** `DeleteMarkerTest.refusesAnInsertBetweenAnEarlierMarkerAndAnExpiredOne` is an expected failure.

| Remedy, compared by reasoning | Obstacle |
|---|---|
| Apply the bound beside a marker too | It refuses the reload of an old row after a SQL `DELETE`, whose marker has the row's own value. |
| Remove lower markers too | Each repeated delete of a key would rewrite a marker file. |
| Expire marker files in the order of their times | Merged files have the time of their oldest marker, and partitions are compacted separately, so a shorter interval would remain. |
| Skip the bound only for a marker that was written after the last expired one | The bound's file must also record the time of that marker. |
